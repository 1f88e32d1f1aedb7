# VACUUM FULL of a source table fails a migration

Found by a model that tested the connectors.

- **Symptom.** The migration failed with a schema change if the table had once got a column with a default.
- **Cause.** The rewrite clears `atthasmissing`, and any new `xmin` in `pg_attribute` counted as `ALTER COLUMN TYPE ... USING`.
- **Fix.** A new `xmin` counts only together with a new file. For a column that had a missing value the catalog cannot tell the two apart, so `verify`
  or the cutover compares the table's rows.
- **Cost.** The cutover reads such a table, unless `verify` has.
- **Tests.** `test_vacuum_full_fails_migration.py`.
