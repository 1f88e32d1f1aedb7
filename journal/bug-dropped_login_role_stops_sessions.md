# dropped_login_role_stops_sessions

- **Found by:** A model that tested clients and connectors. It also shows on a0916a8.
- **Symptom:** After DROP ROLE of a login role whose sessions act as a group role, overlapping transactions wait 30 s and fail with 40001. In one run, a session that was idle for 64 s ended with 42704. Stock PostgreSQL keeps such sessions working.
- **Cause:** A pool's new backend logs in as the pool's role, and `skip_login_checks` fails to look up its name. `add_backend` retries without reporting that error while the pool has any backend. Idle backends end after 60 s.
- **Open.** These designs were rejected from the code, and none was built:
  - Tolerating the missing role in `skip_login_checks` only moves the error to PostgreSQL's `InitializeSessionUserId`. NOLOGIN is bypassed by editing the role's cached row, but a dropped role has no row.
  - The backend could start as another role and then replace its authenticated, session and current user. Any state that this misses, such as the value that RESET SESSION AUTHORIZATION restores, gives the session that role's privileges. Today's failure is only an error.
  - Pinning every session that logs in with a default role would limit those sessions to `max_backends`, and so refuse what works today.
- **Workaround:** Use ALTER ROLE with NOLOGIN, and drop the role after its sessions have ended.
- **Test:** `tests/regressions/test_dropped_login_role_stops_sessions.py`. Its expected failure is strict: four logins under one schema position start one backend, and the four blocks need four.
