# shared_plan_skips_privileges

- **Found by:** A model that tested the gateway.
- **Symptom:** A role passed EXECUTE and USAGE checks through another role's cached plan.
- **Cause:** PostgreSQL makes those checks when it plans, and plans were compared by a list of parameters that lacked the role.
- **Fix:** Plans are shared only under equal values of all parameters, including the role, except a few that cannot affect them. A function is also tied to the user that called it, which SECURITY DEFINER changes.
- **Cost:** Sessions with different roles or settings that alternate on a backend plan again each time. Not measured.
- **Tests:** `tests/sessions/regressions/test_shared_plan_skips_privileges.py`, "function below SECURITY DEFINER" in `tests/sessions/test_session_isolation.py`.
