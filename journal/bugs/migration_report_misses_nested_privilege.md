# migration_report_misses_nested_privilege

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** If a check's function calls one that the owner may not execute, the report passes, and the copy fails after the slot's creation.
- **Cause:** The fix of [migration_report_misses_partition_key_function](migration_report_misses_partition_key_function.md) does not cover this case.
- **Fix:** None was tried.
- **Tests:** `tests/operations/regressions/test_migration_report_misses_nested_privilege.py`, expected to fail.
