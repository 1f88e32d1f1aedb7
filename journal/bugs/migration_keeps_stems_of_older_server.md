# migration_keeps_stems_of_older_server

- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** After a cutover from PostgreSQL 15, a search of a generated `tsvector` for "added" (English) or "system" (German) misses the row. A regression of storing the source's generated values: 39505730 computed them.
- **Cause:** PostgreSQL 18 has other stemmers, so a stored lexeme differs from the query's.
- **Fix:** With a source before PostgreSQL 18, the target computes each generated column whose expression depends on no function or operator of a user or extension, as `pg_restore` does, and no comparison includes it. A COPY under `waterline.supplied_generated_columns` computes the columns that its list omits, so a table can have both kinds. Only PostgreSQL 15 was tested.
- **Still open:** A `tsvector` of a user's function or of a trigger keeps the source's stems. The function may read settings or other tables, so computing it could store wrong values undetected. The report warns, and the guide gives the UPDATE. `SET words = DEFAULT` was tried for it first, and does not compute the column again.
- **Tests:** `tests/operations/regressions/test_migration_keeps_stems_of_older_server.py`.
