# dropped_login_role_stops_sessions

- **Found by:** A model that tested clients and connectors. It also shows on a0916a8.
- **Symptom:** After DROP ROLE of a login role whose sessions act as a group role, overlapping transactions wait 30 s and fail with 40001. In one run, a session that was idle for 64 s ended with 42704. Stock PostgreSQL keeps such sessions working.
- **Cause:** A pool's new backend logs in as the pool's role, and `skip_login_checks` fails to look up its name. `add_backend` retries without reporting that error while the pool has any backend. Idle backends end after 60 s.
- **Fix:** After 28000, the gateway starts the backend again under the name of a predefined role without privileges, and the backend writes the session's OID into its cached copy of that role's row. PostgreSQL then derives the authenticated, session and current user and the value for RESET itself, so no state is patched afterwards but the text of `session_authorization`. This also replaces the lookup of a renamed role's new name. 15 statements give the same results as on stock PostgreSQL after four kinds of drop and rename.
- **Start errors:** A permanent one fails the statements that have waited through two failed starts. Failing every waiter at the first would also fail those that a running backend serves a millisecond later.
- **Cost:** Two processes for each new backend of such a pool, as before for a renamed role.
- **Rejected** from the code, without a build:
  - Tolerating the missing role in `skip_login_checks` only moves the error to PostgreSQL's `InitializeSessionUserId`. NOLOGIN is bypassed by editing the role's cached row, but a dropped role has no row.
  - The backend could start as another role and then replace its authenticated, session and current user. Any state that this misses, such as the value that RESET SESSION AUTHORIZATION restores, gives the session that role's privileges. PostgreSQL also asserts that the authenticated user is set only once.
  - Pinning every session that logs in with a default role would limit those sessions to `max_backends`, and so refuse what works today.
- **Test:** `tests/sessions/regressions/test_dropped_login_role_stops_sessions.py`. Four logins under one schema position start one backend, and the four blocks need four.
