# slow_commit_fails_concurrent_build

- **Found by:** A model that tested the core.
- **Symptom:** After a wait of over 4 s for another node's writer, CREATE INDEX CONCURRENTLY fails with 40001, "table 16392 was written while it was locked", if a commit of its own node is waiting for the object store. The index stays invalid. It misses no row: the commit of the build has the precondition `RequireUnwritten`, and `publish` waits for deferred commits before it.
- **Cause:** `acquire_cluster_locks_with` (`crates/postgres/src/ddl/locks/fence.rs`) calls `wait_for_deferred_commits` before it locks the other nodes. `try_lock_nodes` (`ddl/peers/attempts.rs`) then readmits and excludes the local writers, and does not repeat that call. `lock_tables` exempts the node's own sessions, so the last round can precede such a commit.
- **Fix:** `try_lock_nodes` calls `wait_for_deferred_commits` each time it has excluded the local writers again.
- **Cost:** One request to the gateway for each repeated attempt.
- **Tests:** `tests/indexes/regressions/test_slow_commit_fails_concurrent_build.py`.
