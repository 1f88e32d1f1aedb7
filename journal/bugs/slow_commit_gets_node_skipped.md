# slow_commit_gets_node_skipped

- **Found by:** A model that tested the core.
- **Symptom:** If one commit on a healthy compute node waits 3.5 s for storage, any LOCK TABLE or DDL on another node skips that node, and its open transactions on unrelated tables fail with 40001, "missed the table lock or schema change", instead of committing.
- **Cause:** `PeerRequest::Lock` (`crates/postgres/src/ddl/peers/peer_session.rs`) calls `wait_for_deferred_commits`, which waits for the node's commits to all tables. `cancel_expired_wait` (`wait_deadline.rs`) ends only waits for PostgreSQL locks. So `attempt_request` gets no reply within 0.5 s plus `RESPONSE_TIMEOUT`, and logs "skipping compute-1: no response". Confirmed: it does not show with `waterline.enable_deferred_commit = off`.
- **Fix:** The requester extends the wait for commits as it extends a lock wait, while the node has its catalog lease or the requester lacks its own. A wait that is not extended ends with 55P03 after 1.5 s. The request that only probes a session no longer waits for commits. Applying the attempt's deadline directly was rejected: NOWAIT would fail for any commit in progress. Waiting only for the commits that used the table was not built, since the gateway does not know their table locks.
- **Cost:** DDL holds its locks for as long as the slowest commit of any node takes, unless it has a `lock_timeout`.
- **Tests:** `tests/ddl/regressions/test_slow_commit_gets_node_skipped.py`.
