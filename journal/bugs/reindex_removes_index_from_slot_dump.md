# reindex_removes_index_from_slot_dump

- **Found by:** A model that tested the late fixes.
- **Symptom:** A slot exported its snapshot, REINDEX TABLE CONCURRENTLY ran, and `pg_dump --snapshot` then succeeded without the CREATE UNIQUE INDEX of the table. In PostgreSQL the REINDEX waits for the exporter, and the dump is complete.
- **Cause:** The sessions that hold the snapshot set `PROC_IN_SAFE_IC`, so the REINDEX swaps the indexes and drops the old one. The snapshot still lists the old OID, for which `pg_get_indexdef` returns NULL.
- **Proposed fix:** Let REINDEX CONCURRENTLY wait for the holders, and end a holder whose creator is on a node that DDL skips. Or end the holders before the swap, so that the catalog query of a later importer fails with 40001.
- **Regression:** Yes, of 8c6bf980. The test passes on a build before that commit, and on 39505730.
- **Tests:** `tests/feed/regressions/test_reindex_removes_index_from_slot_dump.py`.
