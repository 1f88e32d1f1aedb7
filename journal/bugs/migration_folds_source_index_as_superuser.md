# migration_folds_source_index_as_superuser

- **Found by:** A model that traced the callers of an owner's functions under every command.
- **Symptom:** During `waterline migrate start`, the source called a function of a table owner's index expression, predicate or statistics as the migration's role. `pg_dump` calls none.
- **Cause:** The copy and the checksums read the source with SELECT, and its planner folds the constant parts of those definitions.
- **Fix:** Unless the owner can become the migration's role anyway, the query runs in a SECURITY DEFINER function of the owner, over a view of the migration's role, which keeps its privileges and its BYPASSRLS. Both are created in the reading transaction, which is rolled back. Rejected: SET ROLE, which a function can undo; a plain `COPY table TO`, which is not planned but cannot read a range of pages or a generated column; and a test for such indexes, which an owner can create after it.
- **Cost:** Such a read has a transaction id and no parallel workers, and [may fire the source's event triggers](source_read_fires_event_triggers.md). The report refuses a membership without the option SET.
- **Test:** `tests/operations/regressions/test_migration_folds_source_index_as_superuser.py`.
