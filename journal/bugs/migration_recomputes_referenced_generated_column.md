# migration_recomputes_referenced_generated_column

- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** From PostgreSQL 15, a generated key of built-in functions changed if its result depends on the version (`0.95 ^ 300`) or on the writer's settings (`bytea_output`). `verify` passed, and a validated foreign key had an orphan after the cutover. Columns without a foreign key changed too. A regression of the fix of [migration_keeps_stems_of_older_server](migration_keeps_stems_of_older_server.md); 39505730 also computed these values.
- **Cause:** The target computed every generated column of built-in functions, and no comparison included it.
- **Fix:** The target stores the source's values. `tables.sql` lists the one exception: a `tsvector` or `tsquery` (also an array of one, or a domain over these) of built-in functions that is on neither side of a foreign key.
- **Cost:** With a source before PostgreSQL 18, the cutover's downtime includes a scan of each table with any other stored generated column. Stems in a column of another type, such as `text`, remain the source's. [`source_read_fires_event_triggers`](source_read_fires_event_triggers.md) now affects these tables too, as do two bugs of [`xml` values](migration_drops_xml_declaration.md). A generated value of a SQL_ASCII source that is invalid UTF-8, such as `left(name, 1)`, [fails the copy with 22021](migration_fails_on_generated_byte_prefix.md).
- **Tests:** `tests/operations/regressions/test_migration_recomputes_referenced_generated_column.py`. No test has a foreign key on a text search type, because the report refuses the unique index that it needs.
