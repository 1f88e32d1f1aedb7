# connection_limit_counts_one_node

- **Found by:** Taken from the project's known issues.
- **Symptom:** A role with CONNECTION LIMIT 1 can log in once on each compute node.
- **Cause:** Each gateway counts its own sessions.
- **Open:** No option was built. The documentation of a0916a8 says that the limit counts the clients of one node, so any count over the cluster would refuse connections of a deployment that follows it. One lock in storage for each session would also be lost in a failover, and asking the other nodes would make a login wait for a paused one.
- **Test:** `tests/sessions/regressions/test_connection_limit_counts_one_node.py`.
