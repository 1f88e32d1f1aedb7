# removed_temporary_table_keeps_budget

- **Found by:** A model that tested the fix of `temporary_table_exceeds_disk_budget`.
- **Symptom:** After TRUNCATE, ROLLBACK TO or an exception handler had removed a temporary table's files in an open block, other sessions got 53100.
- **Cause:** That fix measured a session's files again only after its transaction.
- **Fix:** The counter is only an estimate. Before a reservation fails, it measures the temporary tables of all sessions on disk.
- **Cost:** While the estimate exceeds the budget, each reservation lists the directories of all databases. Not measured.
- **Test:** `tests/ddl/regressions/test_removed_temporary_table_keeps_budget.py`.
