# reused_executor_keeps_constants

- **Found by:** A model that tested the gateway.
- **Symptom:** A generated column stored another session's tenant, and a CHECK accepted it.
- **Cause:** An executor and the type cache keep folded calls, and only the planner was watched for them.
- **Fix:** Preparing any call of a user's IMMUTABLE function forbids the executor's reuse, and makes the backend discard its plans, functions and domain constraints before the next session. A change of settings also ends an executor. Telling a folded call from another was given up: PostgreSQL's hook does not show it.
- **Cost:** An application with such functions plans again at each change of session. Not measured.
- **Tests:** `tests/transactions/regressions/test_reused_executor_keeps_constants.py`, "domain constraint that reads a setting" in `tests/sessions/test_session_isolation.py`.
