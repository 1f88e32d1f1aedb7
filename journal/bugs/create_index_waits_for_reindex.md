# CREATE INDEX waited for an open REINDEX

- **Found in** the project's own list of known issues.
- **Symptom.** CREATE INDEX waited for a transaction that had run REINDEX on its table, and deadlocked with its further DDL.
- **Cause, fix and cost.** Those of `bugs/reindex_waits_for_other_index.md`.
- **Test.** `tests/indexes/regressions/test_create_index_waits_for_reindex.py`.
