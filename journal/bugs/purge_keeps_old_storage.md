# A purge left dropped indexes and replaced tables on page servers

- **Found by** a model that tested storage.
- **Symptom:** after DROP COLUMN of an indexed column, TRUNCATE or VACUUM FULL, `waterline purge` succeeded and the values stayed in layer files.
- **Cause:** only layers with one of the table's current ids were rewritten.
- **Fix:** nothing links a table to its earlier ids, so a purge rewrites every layer. It also sweeps the column cache before it returns.
- **Cost:** each purge rewrites all layers of every page server. In a cluster that was ever purged, layers that a server copies from a replica or replays at its start are rewritten once. Not measured.
- **Tests:** `tests/tiering/regressions/test_purge_keeps_old_storage.py`.
