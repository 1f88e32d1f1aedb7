# migration_misses_replaced_attribute

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After the source had dropped and added the last attribute of a stored composite type, the cutover succeeded, and the target kept the values that had become NULL.
- **Cause:** The dump is unchanged, and nothing is rewritten or streamed. Only the columns of tables with rows were compared by their catalog rows.
- **Fix:** The plan has the attribute numbers of each composite type, foreign table and partitioned table whose row type a column or another type uses. `check_schema_unchanged` compares them.
- **Cost:** One more connection and catalog query in each check of the source.
- **Tests:** `tests/operations/regressions/test_migration_misses_replaced_attribute.py`.
