# migration_fails_without_owner_execute

- **Found by:** A model that tested the fixes of migrate and load.
- **Symptom:** After a passed report, the copy failed with "permission denied for function".
- **Cause:** Rows are written as the table's owner, who may lack EXECUTE on a function that only the application's role calls.
- **Fix:** The report refuses such a function of a check, domain, index or generated column, and names the GRANT. An automatic grant was rejected: an owner could then call any SECURITY DEFINER function by naming it in a check.
- **Cost:** The administrator runs the GRANT first. Calls inside a function's body are not checked.
- **Tests:** `tests/operations/regressions/test_migration_fails_without_owner_execute.py`.
