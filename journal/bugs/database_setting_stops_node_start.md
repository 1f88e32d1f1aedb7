# database_setting_stops_node_start

- **Found by:** A model that tested the fixes of sessions and DDL.
- **Symptom:** After `ALTER DATABASE ... SET lc_messages` or `SET session_authorization`, a restarted compute node never accepted a login. A regression of 99323462.
- **Cause:** A worker assigned each parameter its earlier text again. Both have an empty built-in value, which PostgreSQL does not accept in an assignment.
- **Fix:** `worker_session::restore_parameter` assigns `C` and the bootstrap superuser instead.
- **Cost:** None.
- **Tests:** `tests/ddl/regressions/test_database_setting_stops_node_start.py`.
