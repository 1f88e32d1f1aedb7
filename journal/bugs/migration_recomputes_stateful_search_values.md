# migration_recomputes_stateful_search_values

- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** From PostgreSQL 15, a generated `tsvector` whose falsely IMMUTABLE function read a table or a setting was computed again without a warning, and got another value.
- **Cause:** The second fix of [migration_keeps_stems_of_older_server](migration_keeps_stems_of_older_server.md) accepted a built-in name if any overload was IMMUTABLE, saw no name outside ASCII, and followed no cast.
- **Fix:** Every overload must be IMMUTABLE, except that text search functions need a second argument instead. A body with a name outside ASCII is not trusted, and one with a cast reaches every user's cast function. Any other column is copied.
- **Cost:** More columns keep the source's stems, with the report's warning.
- **Tests:** `tests/operations/regressions/test_migration_recomputes_stateful_search_values.py`.
