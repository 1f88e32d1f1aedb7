# migration_report_misses_partition_key_function

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** The report passed and the copy failed if a table's owner may not execute the function of a partition key.
- **Cause:** The report did not follow the ancestors' keys, which a partition's constraint calls.
- **Fix:** It does, and also the functions of statistics, which the source's planner calls as the owner. What a function's body needs is still found only by the copy.
- **Cost:** Such a table needs a GRANT. Granting it for the migration's duration would let the owner call a SECURITY DEFINER function that it may not.
- **Tests:** `tests/operations/regressions/test_migration_report_misses_partition_key_function.py`.
- **Still open:** [migration_report_misses_nested_privilege](migration_report_misses_nested_privilege.md).
