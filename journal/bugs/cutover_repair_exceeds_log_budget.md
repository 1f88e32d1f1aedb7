# cutover_repair_exceeds_log_budget

- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** From PostgreSQL 15, the cutover fails with "a large transaction is still being written" if the rows that it copies again exceed `log.disk_budget`: 29 MB against 32 MiB. `verify` omits these columns, so the failure first shows during the downtime. 39505730 passes, because it kept the target's computed values.
- **Cause:** `copy_unpublished_columns` replaces all differing buckets of a table in one transaction. 65,536 differing rows select 63% of the buckets.
- **Still open:** No fix was tried. A commit for each group of buckets would scan both tables again for each group, and a unique index on the generated column can reject a row whose value a later group still has, which one transaction allows. The error now names the table, and the guide states the limit. Since [migration_recomputes_referenced_generated_column](migration_recomputes_referenced_generated_column.md), columns of built-in functions can reach it too.
- **Tests:** `tests/operations/regressions/test_cutover_repair_exceeds_log_budget.py`, expected to fail.
  The same rows with an equal stem cut over. That control is not in the suite, because it takes 17 s and has a retry timeout of 5 s.
