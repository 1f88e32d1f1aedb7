# dump_runs_index_function_as_superuser

- **Found by:** A model that tested privileges.
- **Symptom:** A superuser's `pg_dump` or `COPY ... TO` ran a function of an unprivileged owner's expression index as the superuser.
- **Cause:** Every scan builds the layouts of the table's indexes, and `RelationGetIndexExpressions` folds constants. A DELETE also evaluated the predicate of a partial index for each row outside it.
- **Fix:** The layout reads the stored trees of `pg_index`. A row without a reverse entry is not evaluated if the index has its marker.
- **Cost:** An index that passes the whole row to an inlined SQL function now counts as depending on every column. Not measured.
- **Tests:** `tests/indexes/regressions/test_dump_runs_index_function_as_superuser.py`. `tests/operations/test_owner_functions.py` checks the role of every call that commands, workers and dumps make.
