# backend_functions_omit_sessions

- **Found by:** Taken from the project's known issues.
- **Symptom:** `pg_stat_get_backend_idset()` has no entry for an idle session, so `pg_stat_get_backend_pid` and the related functions miss it. `pg_stat_activity` lists it.
- **Cause:** These functions take the number of a process, and sessions share the processes.
- **Open:** No option was built. Each of the functions would need a replacement that takes a session's number.
- **Test:** `tests/sessions/regressions/test_backend_functions_omit_sessions.py`.
