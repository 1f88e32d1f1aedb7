# key_update_false_deadlock

- **Found by:** A model that tested the fixes of the executor.
- **Symptom:** As [unique_column_update_false_deadlock](unique_column_update_false_deadlock.md). Since duplicate checks wait for updaters, the holder's INSERT deadlocked too.
- **Cause:** The early lock also announced an update that had not happened.
- **Fix:** The same. An UPDATE by key or an upsert whose SET clause can wait also takes only a lock-only mode until it writes.
- **Cost:** One more round trip for those. Counted.
- **Test:** `tests/transactions/regressions/test_key_update_false_deadlock.py`.
