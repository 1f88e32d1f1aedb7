# cutover_refuses_values_of_older_server

- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** From PostgreSQL 15, a table with a generated `to_tsvector` or numeric power could not be cut over once a row was changed whose result differs in PostgreSQL 18. A regression of the comparison of unpublished columns.
- **Cause:** The cutover required equal values, but only the target's own computation could write them.
- **Fix:** Columns of built-in functions are computed and not compared, as in [migration_keeps_stems_of_older_server](migration_keeps_stems_of_older_server.md). For the others, the cutover replaces the hash buckets that differ with the source's rows, and commits after a marker shows that the source has no newer change. A difference in published columns still fails. `verify`, which also runs after a rewrite, omits unpublished columns. `test_cutover_compares_unpublished_columns` expected the refusal, and now expects the same final values without the manual update.
- **Cost:** A table with a differing value is scanned three more times during the downtime. A bucket is 1/65,536 of the table, so many differing rows rewrite most of it, in one transaction. The command holds the row ids of the replaced rows in memory.
- **Tests:** `tests/operations/regressions/test_cutover_refuses_values_of_older_server.py`.
