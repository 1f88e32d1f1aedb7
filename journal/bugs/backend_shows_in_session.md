# backend_shows_in_session

- **Found by:** Taken from the project's known issues.
- **Symptom:** `pg_stat_database.sessions` counted backends, and a session sees the parameters of a library that another one has loaded.
- **Cause:** Both belong to the process, which sessions share.
- **Fix, in part:** The gateway keeps the seven session counters, and `pg_stat_reset` resets them. Time in its queues counts as active. With `backend_pool_size = 0`, PostgreSQL's own counters apply.
- **Still open:** The parameters; no option was built. PostgreSQL cannot unload a library, so each set of loaded libraries would need its own backends, and a short session that loads one would start a process. A backend that gets SIGTERM from outside SQL counts as fatal, not as killed.
- **Cost:** Two additions for each change of a session's state, and 64 bytes for each session (counted).
- **Test:** `tests/sessions/regressions/test_backend_shows_in_session.py`, and `tests/sessions/test_session_counters.py`, which also runs on stock PostgreSQL.
