# report_skips_unpublished_generated_column

- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** From PostgreSQL 15, the report accepted a generated column whose function needs a privilege that the owner lacks, and the first INSERT after the copy failed the migration.
- **Cause:** The trial supplied the generated values, so the function never ran.
- **Fix:** The trial writes the published columns, as the stream does.
- **Tests:** `tests/operations/regressions/test_report_skips_unpublished_generated_column.py`.
