# promoted_standby_refuses_damaged_log

- **Found by:** A model that tested operations.
- **Symptom:** After two replacements, a member with a corrupt entry exited with "no other log node has a copy", although two members had one.
- **Cause:** The storage counted the log nodes without `standby = true` to decide whether it may drop damaged entries.
- **Fix:** It counts all log nodes. The `sole-copy` file still protects the entries that a log of one member wrote.
- **Cost:** None.
- **Tests:** `tests/log/regressions/test_promoted_standby_refuses_damaged_log.py`, `tests/log/test_recovery_after_replacements.py`.
