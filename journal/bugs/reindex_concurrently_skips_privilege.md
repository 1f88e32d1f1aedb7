# REINDEX CONCURRENTLY omitted its privilege check

Found by a model that tested recovery.

**Symptom.** A role without privileges got the tag REINDEX for a table whose only index is its primary key.

**Cause.** The statement is split into one for each other index, so none was left for PostgreSQL to refuse.

**Fix.** The named table, index, schema or database gets PostgreSQL's check first.

**Cost.** None.

**Test.** `tests/indexes/regressions/test_reindex_concurrently_skips_privilege.py`, which fails on a0916a8.
