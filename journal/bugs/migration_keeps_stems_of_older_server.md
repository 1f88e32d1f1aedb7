# migration_keeps_stems_of_older_server

- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** After a cutover from PostgreSQL 15, a search of a generated `tsvector` for "added" (English) or "system" (German) misses the row. A regression of storing the source's generated values: 39505730 computed them.
- **Cause:** PostgreSQL 18 has other stemmers, so a stored lexeme differs from the query's.
- **Fix:** With a source before PostgreSQL 18, the target computes a generated `tsvector` or `tsquery` that depends only on its row, as `pg_restore` does, and no comparison includes it. A COPY under `waterline.supplied_generated_columns` computes the columns that its list omits, so a table can have both kinds. The first fix allowed only built-in functions. `tables.sql` now also follows the functions of users through the words of their bodies, because no catalog has those calls.
- **Rejected:** Computing every such column, as 39505730 did: a function that reads another table would see it empty during the copy, and nothing would detect the wrong value. Computing it in the cutover would parse every document during the downtime.
- **Plain data:** A value of a trigger, or of a function that may read a table or the session, cannot be derived from its row, and keeps the source's stems. A test shows that `pg_dump` from 15 to 18 keeps a trigger's too; `pg_upgrade`, which copies the files, was not run. The report warns, and the guide gives the UPDATE. `SET words = DEFAULT` was tried for it first, and does not compute the column again.
- **Cost:** The analysis is lexical. It was [narrowed once](migration_recomputes_stateful_search_values.md), and still misses a user's implicit cast in a body, and a writer's own setting that a built-in cast reads. Such a column gets the value that `pg_restore` computes.
- **Tests:** `tests/operations/regressions/test_migration_keeps_stems_of_older_server.py`.
