# slow_commit_gets_node_skipped

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested the core.
- **Symptom:** If one commit on a healthy compute node waits 3.5 s for storage, any LOCK TABLE or DDL on another node skips that node, and its open transactions on unrelated tables fail with 40001, "missed the table lock or schema change", instead of committing.
- **Cause:** `PeerRequest::Lock` (`crates/postgres/src/ddl/peers/peer_session.rs`) calls `wait_for_deferred_commits`, which waits for the node's commits to all tables. `cancel_expired_wait` (`wait_deadline.rs`) ends only waits for PostgreSQL locks. So `attempt_request` gets no reply within 0.5 s plus `RESPONSE_TIMEOUT`, and logs "skipping compute-1: no response". Confirmed: it does not show with `waterline.enable_deferred_commit = off`.
- **Proposed fix:** A node that answers is never skipped, as in `busy_node_is_skipped_by_ddl`. Apply the attempt's deadline to this wait, and reply 55P03 so that the requester retries. Wait only for commits that used the locked table.
- **Tests:** `tests/ddl/regressions/test_slow_commit_gets_node_skipped.py`, marked as an expected failure.
