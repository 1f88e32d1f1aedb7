# Rows of another session's temporary table were published

- **Found by** a model that tested the catalog.
- **Symptom.** Other nodes kept orphaned rows, and DROP ROLE failed there with XX000.
- **Cause.** A backend recognized only its own temporary objects.
- **Fix.** Each captured row's owners are looked up in the catalog. A loading node deletes the rows that have no owner.
- **Cost.** A lookup for each owner, and one scan of those catalogs when a node starts.
- **Tests.** `tests/ddl/regressions/test_other_sessions_temporary_rows_are_published.py`, and `tests/upgrade/test_damaged_catalog.py` for the repair.
