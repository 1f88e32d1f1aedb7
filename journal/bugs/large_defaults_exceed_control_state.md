# Large defaults on many partitions kept a cluster from starting

- **Found by** a model that tested recovery.
- **Symptom:** after defaults of 550 kB on 800 partitions, no compute node became ready, so nobody could drop the tables.
- **Cause:** each partition's descriptor has a copy of the default, and the control state, which nothing bounded, is sent in one message of at most 384 MiB.
- **Fix:** the log refuses a commit that increases the column definitions beyond 128 MiB. Sharing equal defaults was not tried: distinct ones would still need the limit.
- **Cost:** totals between 128 and 384 MiB were accepted before, although at 275 MB the log node exceeded its memory budget. A commit that adds columns visits every descriptor. Not measured.
- **Tests:** `tests/log/regressions/test_large_defaults_exceed_control_state.py`.
