# migration_ignores_forced_row_security

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** After the copy, `migrate` stored 99 in a generated column where the source has 10, and the cutover succeeded. The column's function reads a table with a forced policy.
- **Cause:** The target computed the column itself, with the exemption from FORCE ROW LEVEL SECURITY that it needs to write every row.
- **Fix:** The target stores the source's values, as in [migration_prefers_owner_search_path](migration_prefers_owner_search_path.md), and does not call the function. With a source before PostgreSQL 18 it still does for streamed rows, and the cutover fails if a value differs.
- **Tests:** `tests/operations/regressions/test_migration_ignores_forced_row_security.py`.
