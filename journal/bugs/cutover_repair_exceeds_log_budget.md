# cutover_repair_exceeds_log_budget

- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** From PostgreSQL 15, the cutover fails with "a large transaction is still being written" if the rows that it copies again exceed `log.disk_budget`: 29 MB against 32 MiB. `verify` omits these columns, so the failure first shows during the downtime. 39505730 passes, because it kept the target's computed values.
- **Cause:** `copy_unpublished_columns` replaces all differing buckets of a table in one transaction. 65,536 differing rows select 63% of the buckets.
- **Fix:** The buckets are replaced in groups of an estimated eighth of `log.disk_budget`, each committed after a marker shows that the source is unchanged. A unique index can reject a value that a row of a later group still has. One transaction then replaces all remaining buckets, as before.
- **Cost:** Each group scans both tables again; with the default budget, that is once for each 2 GiB of replaced rows. Rejected: one scan for all groups, because the row ids would have to outlive their transaction. After a unique conflict the remaining rows must still fit in the log.
- **Tests:** `tests/operations/regressions/test_cutover_repair_exceeds_log_budget.py`. Its column is now `text`, because the target computes the former `tsvector`, and it also compares the values.
