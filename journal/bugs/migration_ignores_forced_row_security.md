# migration_ignores_forced_row_security

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** After the copy, `migrate` stored 99 in a generated column where the source has 10, and the cutover succeeded. The column's function reads a table with a forced policy.
- **Cause:** The fix of [load_ignores_forced_row_security](load_ignores_forced_row_security.md) does not cover this case.
- **Fix:** None was tried.
- **Tests:** `tests/operations/regressions/test_migration_ignores_forced_row_security.py`, expected to fail.
