# migration_drops_database_rules

- **Found by:** A model that reviewed the defaults.
- **Symptom:** After `REVOKE CONNECT ... FROM PUBLIC` in the source, any role logs in to the target. The settings of ALTER DATABASE and ALTER ROLE IN DATABASE vanish, so a role reads another schema's table, a read-only role deletes, and SERIALIZABLE becomes READ COMMITTED. The report only warned.
- **Cause:** `pg_dump` writes these only with `--create`, and the migration creates the database itself.
- **Fix:** `migrate/database_rules.rs` copies them, with the owner, the connection limit, the comment and ALTER ROLE ALL, which no dump has. The report tries them in the scratch database. The privileges precede the first row, because the target is readable during the migration. The cutover copies the current state, and fails if that changes before its last step.
- **A trap:** Operators stop the writers with `default_transaction_read_only` or CONNECTION LIMIT 0. Copying those at the cutover would stop the application on the target, so both keep their values from `start`. REVOKE CONNECT is copied all the same, since omitting a real one would leak.
- **Rejected:** `pg_dump --create`, whose statements name the source database and cannot leave the target's own values.
- **Tests:** `tests/operations/regressions/test_migration_drops_database_rules.py`.
