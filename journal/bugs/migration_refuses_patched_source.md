# A migration refuses a source with a newer minor version

Found by a model that tested applications.

- **Symptom.** The report refused every table of PostgreSQL 15.20 with `unrecognized parameter "pg_attver"`.
- **Cause.** That version keeps the option in each column, and the bundled `pg_dump` prints it.
- **Fix.** The option is removed from the dump's ALTER COLUMN statements. It was tested with the same catalog rows in 18.6, not with 15.20.
- **Cost.** None.
- **Tests.** `test_migration_refuses_patched_source.py`.
