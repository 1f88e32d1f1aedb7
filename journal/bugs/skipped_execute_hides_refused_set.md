# skipped_execute_hides_refused_set

- **Found by:** A model that tested the fixes of refused statements.
- **Symptom:** A SET ROLE was bound before an outage, and PostgreSQL skipped its Execute. The next query read the rows of the previous role.
- **Cause:** An Execute message has no text and was not recorded, and the Bind had not been refused.
- **Fix:** At the failure, the backend records the statement of every portal that has not started, with its arguments.
- **Failed:** The first version took `atEnd` for a portal that has run. PostgreSQL sets it from the start on a portal that returns no rows.
- **Elsewhere:** A SET before a savepoint was lost if the failure was inside the savepoint and the client sent COMMIT, which then rolls back. That COMMIT now records the transaction's assignments.
- **Cost:** A portal or cursor that may change a setting counted even if the client never meant to execute it, until [`unfetched_cursor_ends_session`](unfetched_cursor_ends_session.md).
- **Regression:** No.
- **Tests:** `tests/sessions/regressions/test_skipped_execute_hides_refused_set.py`.
