# login_with_custom_parameter_starts_backend

- **Found by:** A model that tested the gateway.
- **Symptom:** 100 consecutive connections that set a custom parameter left 101 backends.
- **Cause:** A backend with a placeholder could serve no session that lacked it.
- **Fix:** The backend removes the placeholder from PostgreSQL's hash table, so any backend of a pool serves any of its sessions.
- **Cost:** It relies on the layout of that table, and checks it.
- **Tests:** `tests/sessions/regressions/test_login_with_custom_parameter_starts_backend.py`, "custom parameter of another session" in `tests/sessions/test_session_isolation.py`.
