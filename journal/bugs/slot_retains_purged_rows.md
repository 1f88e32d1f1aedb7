# slot_retains_purged_rows

- **Found by:** A model that tested privileges.
- **Symptom:** After DROP DATABASE, the database's slots stayed and kept its rows in the log.
- **Cause:** Nothing dropped them.
- **Fix:** The statement fails with 55006 while one of them is active, and drops them after its commit. They are not part of that commit, which would need a new record, so a node's death in between leaves them.
- **Cost:** One read of the control state for each DROP DATABASE.
- **Tests:** `tests/feed/regressions/test_slot_retains_purged_rows.py`.
