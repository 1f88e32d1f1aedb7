# migration_ignores_custom_settings

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** A custom setting of the source's server is not applied: a generated column with a fallback value became 5 instead of 20, and the cutover succeeded. One of ALTER DATABASE is applied to the rows, but not to the schema's restore, so a call with only constant arguments is refused. A call with a column as its argument migrated correctly.
- **Cause:** The fix of [migration_ignores_server_search_path](migration_ignores_server_search_path.md) does not cover this case.
- **Fix:** None was tried.
- **Tests:** `tests/operations/regressions/test_migration_ignores_custom_settings.py`, expected to fail.
