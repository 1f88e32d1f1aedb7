# limited_login_fails_forced_drop

- **Found by:** A model that tested the fixes of sessions and DDL.
- **Symptom:** An unprivileged owner's `DROP DATABASE ... WITH (FORCE)` of a database with a CONNECTION LIMIT fails with 42501 while clients log in on another node. A regression of 2672c9f4.
- **Cause:** `connection_limits::query_sessions` logs in to that database as the peer role. That login waits for the drop's lock, while `check_termination_privilege` waits for it to end, and then takes it for a superuser's session.
- **Fix:** A peer's session that has not entered the database needs no privilege. Counting through another database was rejected, since any database can be dropped or copied.
- **Cost:** None.
- **Tests:** `tests/ddl/regressions/test_limited_login_fails_forced_drop.py`.
