# remote_reindex_removes_index_from_dump

- **Found by:** A model that fixed [paused_slot_creator_blocks_index_build](paused_slot_creator_blocks_index_build.md).
- **Symptom:** While another node ran REINDEX CONCURRENTLY, `pg_dump` exited 0 with the index under the name `by_email_ccold`. With `--snapshot`, and a REINDEX that ended before the dump had locked the table, it omitted the unique index. On one node the REINDEX waits, and the dump is right.
- **Cause:** PostgreSQL waits for the older snapshots of its own node only before it swaps the indexes. `pg_get_indexdef` reads the current catalog.
- **Fix:** A transaction takes a shared local lock when it exports or imports a snapshot, or queries the catalog in REPEATABLE READ or SERIALIZABLE. In its validation phase, the REINDEX waits for that lock's holders on every node. Waiting for every snapshot was rejected: DDL or ANALYZE that waits for the REINDEX has one, and would deadlock with it. The request exists in cluster version 4, and waits for nothing on an earlier node. As in PostgreSQL, a dump that starts after the wait has begun is not covered.
- **Cost:** One request to each node for each rebuilt index. Such a transaction has a `userlock` row in `pg_locks`.
- **Tests:** `tests/indexes/regressions/test_remote_reindex_removes_index_from_dump.py`.
