# gateway_reads_are_not_counted

- **Found by:** A model that tested the documented caveats.
- **Symptom:** After 500 reads by primary key, `pg_stat_user_tables.idx_scan` is 4 instead of 500, so a table that is only read by key looks unused.
- **Cause:** From its fourth execution the statement runs in `crates/compute/src/session/key_read/mod.rs`, which reports only to a Prometheus counter. Confirmed: with `waterline.enable_gateway_reads = off` the count is 500.
- **Fix:** The gateway counts them as it does a [detached block's rows](detached_block_loses_statistics.md).
- **Cost:** One uncontended mutex for each read.
- **Tests:** `tests/sessions/regressions/test_gateway_reads_are_not_counted.py`.
