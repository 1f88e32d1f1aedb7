# temporary_table_exceeds_disk_budget

- **Found by:** A model that tested operations.
- **Symptom:** With a `disk_budget` of 64 MiB, one temporary table added 256 MB to a compute node's directory.
- **Cause:** Temporary tables use PostgreSQL's heap, which neither `temp_file_limit` nor the node's counter of spilled writes covers.
- **Fix:** The heap's methods that add rows or build an index measure the session's files after each MiB written, add them to that counter, and fail with 53100 beyond the budget. The session measures again after DDL and releases its share when it ends. A session can pass the budget by one MiB and one row, by one index build, or by one VACUUM FULL.
- **Cost:** One listing of the database's directory for each MiB, counted. Temporary tables and large transactions now compete for the budget.
- **Test:** `tests/ddl/regressions/test_temporary_table_exceeds_disk_budget.py`.
