# migration_logs_secret_settings

- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** When a statement of the restore failed, the compute node's log showed the values of the source's custom settings, which can be secrets.
- **Cause:** Each script of the restore assigns those settings, and PostgreSQL logs the text of a failed query.
- **Fix:** The migration's connections set `log_min_error_statement = panic`. An operator's `log_statement` or `log_min_duration_statement` still logs the text.
- **Cost:** The log has the error without its statement. The command names the object.
- **Tests:** `tests/operations/regressions/test_migration_logs_secret_settings.py`.
