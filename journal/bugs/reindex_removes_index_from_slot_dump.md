# reindex_removes_index_from_slot_dump

- **Found by:** A model that tested the late fixes.
- **Symptom:** A slot exported its snapshot, REINDEX TABLE CONCURRENTLY ran, and `pg_dump --snapshot` then succeeded without the CREATE UNIQUE INDEX of the table. In PostgreSQL the REINDEX waits for the exporter, and the dump is complete.
- **Cause:** The sessions that hold the snapshot set `PROC_IN_SAFE_IC`, so the REINDEX swaps the indexes and drops the old one. The snapshot still lists the old OID, for which `pg_get_indexdef` returns NULL.
- **Fix:** The holders no longer set that flag, so concurrent builds wait for them, as in PostgreSQL.
- **Cost:** [paused_slot_creator_blocks_index_build](paused_slot_creator_blocks_index_build.md) needed another fix.
- **Regression:** Yes, of 8c6bf980. The test passes on a build before that commit, and on 39505730.
- **Tests:** `tests/feed/regressions/test_reindex_removes_index_from_slot_dump.py`.
