# backend_shows_in_session

- **Found by:** Taken from the project's known issues.
- **Symptom:** `pg_stat_database.sessions` counts backends, and a session sees the parameters of a library that another one has loaded.
- **Cause:** Both belong to the process, which sessions share.
- **Open:** No option was built. PostgreSQL cannot unload a library, so each set of loaded libraries would need its own backends, and a short session that loads one would start a process. The session counters could come from the gateway.
- **Test:** `tests/regressions/test_backend_shows_in_session.py`.
