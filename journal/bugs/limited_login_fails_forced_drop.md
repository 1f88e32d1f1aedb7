# limited_login_fails_forced_drop

- **Found by:** A model that tested the fixes of sessions and DDL.
- **Symptom:** An unprivileged owner's `DROP DATABASE ... WITH (FORCE)` of a database with a CONNECTION LIMIT fails with 42501 while clients log in on another node. A regression of 2672c9f4.
- **Cause:** Read, not confirmed: `connection_limits::query_sessions` logs in to that database as a superuser, and `check_termination_privilege` takes the session for a client.
- **Fix:** Open, and not tried. Count the sessions without a login to the counted database.
- **Cost:** None yet.
- **Tests:** `tests/ddl/regressions/test_limited_login_fails_forced_drop.py`.
