# execute_fails_after_rewrite

- **Found by:** A model that tested the core.
- **Symptom:** In READ COMMITTED, EXECUTE of a SELECT that waited for the rewrite of its own table failed with 40001.
- **Cause:** EXECUTE has a named portal, so it counted as a cursor, whose snapshot is fixed at its start. It could then not give up the position of the wait.
- **Fix:** A hidden portal gets its position at its first read, like any other statement.
- **Cost:** None.
- **Tests:** `tests/transactions/regressions/test_execute_fails_after_rewrite.py`.
