# migration_folds_source_index_as_superuser

- **Found by:** A model that traced the callers of an owner's functions under every command.
- **Symptom:** During `waterline migrate start`, the source calls a function of a table owner's index expression, predicate or statistics as the migration's role. `pg_dump` calls none.
- **Cause:** The copy and the checksums read the source with SELECT, and its planner folds the constant parts of those definitions.
- **Open:** No option was built. A plain `COPY table TO` is not planned, but it cannot read a range of pages or a generated column. A function can undo SET ROLE. A SECURITY DEFINER function of the owner would prevent that, but must be created in the source.
- **Test:** `tests/operations/regressions/test_migration_folds_source_index_as_superuser.py`.
