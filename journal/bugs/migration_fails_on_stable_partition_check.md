# migration_fails_on_stable_partition_check

- **Found by:** A model that tested the fixes of migrate and load.
- **Symptom:** After a passed report, `migrate start` failed on a partition's copy of a NOT VALID check that calls `now()`.
- **Cause:** Adding that copy again prepares the function, and `waterline.expression_role` allowed only immutable built-in ones. The report omitted that step.
- **Fix:** The report also suspends the constraints in its scratch database. A first fix allowed stable functions of dates and times, and still refused `format`. Now a built-in function that is not immutable runs as the owner like any other: the backend clears its entry in `fmgr_builtin_oid_index`, so that its lookup reaches `fmgr_hook`. The owner needs EXECUTE on it.
- **Cost:** That backend looks the function up in the system cache from then on.
- **Tests:** `tests/operations/regressions/test_migration_fails_on_stable_partition_check.py`.
