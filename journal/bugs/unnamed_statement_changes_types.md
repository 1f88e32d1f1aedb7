# unnamed_statement_changes_types

- **Found by:** A model that tested the gateway.
- **Symptom:** After a column's type changed, a binary 200 was stored as 9.9e-322.
- **Cause:** The unnamed statement was restored from the client's Parse message, whose types are unspecified.
- **Fix:** The backend reports the parameter and result types at ParseComplete. The restoring Parse declares those parameter types, and the plan gets the old result type, so PostgreSQL reports a change with 0A000.
- **Cost:** The types of each unnamed statement are encoded. Not measured.
- **Tests:** `tests/sessions/regressions/test_unnamed_statement_changes_types.py`, "result type of the unnamed statement" in `tests/sessions/test_session_isolation.py`.
