# new_session_uses_plans_from_before_ddl

- **Found by:** A model that tested the gateway.
- **Symptom:** Connections opened after a migration ran functions with old types, tables and labels.
- **Cause:** PostgreSQL does not invalidate those, and relies on a new session having no cache.
- **Fix:** A backend discards its plans and functions when the node's catalog position has changed, and around a session's own uncommitted DDL.
- **Cost:** Any DDL makes every backend plan and compile again. Not measured.
- **Tests:** `tests/ddl/regressions/test_new_session_uses_plans_from_before_ddl.py`, "function compiled under DDL that is rolled back" in `tests/sessions/test_session_isolation.py`.
