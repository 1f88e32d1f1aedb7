# migration_copies_operator_time_zone

- **Found by:** A model that tested the fixes of migrate and load.
- **Symptom:** The target database got the time zone of the role in `--source`, so dates differed after the cutover.
- **Cause:** Without a value of ALTER DATABASE, the session's value was taken as the server's.
- **Fix:** If the role or the client overrides a setting, its value comes from ALTER ROLE ALL, or with a warning from the configuration files or the default. A role that cannot read the files is refused for the settings that the target keeps.
- **Cost:** An overriding session cannot see a value on the server's command line. The warning prints the assumed value.
- **Tests:** `tests/operations/regressions/test_migration_copies_operator_time_zone.py`.
