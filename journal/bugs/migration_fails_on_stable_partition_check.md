# migration_fails_on_stable_partition_check

- **Found by:** A model that tested the fixes of migrate and load.
- **Symptom:** After a passed report, `migrate start` failed on a partition's copy of a NOT VALID check that calls `now()`.
- **Cause:** Adding that copy again prepares the function, and `waterline.expression_role` allowed only immutable built-in ones. The report omitted that step.
- **Fix:** Stable built-in functions of only dates and times are allowed, and the report also suspends the constraints in its scratch database.
- **Cost:** None.
- **Open:** The report still refuses other stable built-in functions there, such as `format`.
- **Tests:** `tests/operations/regressions/test_migration_fails_on_stable_partition_check.py`.
