# single_log_node_drops_entries

- **Found by:** It was a documented limit.
- **Symptom:** A log of one node took damage in its last segment for a torn write, and dropped the acknowledged entries after it.
- **Cause:** Nothing outside the segment said how far it had been synced.
- **Fix:** While a node is the only member, it stores the last synced index in a pair of files before it acknowledges, and refuses to open a shorter log.
- **Cost:** A second `fdatasync` for each write of a log of one node (counted), and two more files in each log directory.
- **Tests:** `tests/log/regressions/test_single_log_node_drops_entries.py`, `a_sole_copy_drops_a_torn_write_but_no_synced_entry`.
