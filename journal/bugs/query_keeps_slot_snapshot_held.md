# query_keeps_slot_snapshot_held

- **Found by:** A model that tested the fixes of migration and the feed.
- **Symptom:** After a slot's creator had run `SELECT 1`, CREATE INDEX CONCURRENTLY still waited for the exported snapshot.
- **Cause:** c3408fe2 released the snapshot's sessions only in the utility hook.
- **Fix:** The executor's permission hook and the abort of a transaction release them too.
- **Cost:** One test of an empty list for each statement.
- **Tests:** `tests/feed/regressions/test_query_keeps_slot_snapshot_held.py`.
