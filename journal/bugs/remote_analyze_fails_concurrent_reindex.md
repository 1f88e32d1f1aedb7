# ANALYZE on another node failed REINDEX CONCURRENTLY

- **Found by** a model that tested indexes and DDL.
- **Symptom.** The REINDEX of an expression index failed with 23505 on `pg_statistic`, and left an invalid index.
- **Cause.** Its session lock exists only on its own node. ANALYZE wrote statistics for the new index, to which the swap then copied those of the old one.
- **Fix.** ANALYZE discards its statistics of invalid indexes before it commits. Making it wait was rejected: it would hold its local table lock, which the build's later phases request on every node.
- **Cost.** None.
- **Test.** `tests/indexes/regressions/test_remote_analyze_fails_concurrent_reindex.py`.
