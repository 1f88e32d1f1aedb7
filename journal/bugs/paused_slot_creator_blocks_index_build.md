# paused_slot_creator_blocks_index_build

- **Found by:** A model that tested the fixes of migration and the feed.
- **Symptom:** While the node of a slot's creator was paused, CREATE INDEX CONCURRENTLY waited on the other nodes without end.
- **Cause:** Since c3408fe2, a session on each node holds the slot's snapshot until the creator closes it, and the build waits for older snapshots.
- **Failed:** That session set `PROC_IN_SAFE_IC`, so that no concurrent build waited for it. This caused [reindex_removes_index_from_slot_dump](reindex_removes_index_from_slot_dump.md), which is worse, and was undone.
- **Fix:** The creator locks a liveness token in storage, as DDL does, and each holder registers it with a `Begin` that names no process. The launcher terminates a holder whose token is free, which it is once the log has fenced the creator's node. An import does not use such a holder, because the launchers of the nodes act at different times.
- **Before finalization:** The first fix had a new request, `WatchToken`, which needed cluster version 5, so the wait remained until `waterline upgrade finalize`. It avoided `Begin` because a session that exits after it makes its node take all table locks in storage. Now only a node of the previous release does that, and the creator sends ROLLBACK before it closes a holder, [also at its exit](slot_disconnect_fails_lock_waiters.md). Holding no snapshot on such a node was rejected: its REINDEX would remove an index from the dumps of the others.
- **Cost:** One lock for each exported snapshot, which each node probes once a second. After a pause of the creator's node for `session_timeout_ms`, a catalog query under that snapshot fails with 40001 if DDL has followed.
- **Tests:** `tests/feed/regressions/test_paused_slot_creator_blocks_index_build.py`.
