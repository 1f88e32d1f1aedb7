# migration_ignores_custom_settings

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** A custom setting of the source's server is not applied: a generated column with a fallback value became 5 instead of 20, and the cutover succeeded. One of ALTER DATABASE is applied to the rows, but not to the schema's restore, so a call with only constant arguments is refused. A call with a column as its argument migrated correctly.
- **Cause:** The target computed the column itself, and a server's custom settings cannot be listed. CREATE TABLE folds the constant calls of a generation expression, and the restore ran without the database's settings.
- **Fix:** The target stores the source's values, as in [migration_prefers_owner_search_path](migration_prefers_owner_search_path.md). Each object is restored, and each table analyzed and verified, under the custom settings of ALTER DATABASE.
- **Tests:** `tests/operations/regressions/test_migration_ignores_custom_settings.py`.
