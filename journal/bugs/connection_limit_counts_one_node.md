# connection_limit_counts_one_node

- **Found by:** Taken from the project's known issues.
- **Symptom:** A role with CONNECTION LIMIT 1 could log in once on each compute node.
- **Cause:** Each gateway counted its own sessions.
- **Fix:** A login that has a limit registers its session, reads `pg_stat_activity` on the other nodes, and counts the sessions that began no later. Concurrent logins share a query. A lock in storage for each session was rejected, since it would miss the sessions that precede the limit. The sessions of a node that does not respond are not counted, so that its failure refuses no login.
- **Cost:** Such a login waits for a `psql` and a backend on each other node; not measured. With a paused node, it can wait for 5 s in every 15 s. Logins without a limit are unchanged.
- **Tests:** `tests/sessions/regressions/test_connection_limit_counts_one_node.py`.
