# node_exits_after_backend_crash

- **Found by:** A model that tested client histories.
- **Symptom:** After a backend crashed during a login or a commit, the node exited instead of rebuilding PostgreSQL.
- **Cause:** The rebuild's DROP DATABASE, in single-user mode, asked the gateway for sessions and found old ones.
- **Fix:** A single-user process does not ask.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_node_exits_after_backend_crash.py`.
