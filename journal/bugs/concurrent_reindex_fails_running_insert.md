# REINDEX CONCURRENTLY failed a running ON CONFLICT

- **Found by** a model that tested indexes and DDL.
- **Symptom.** INSERT ... ON CONFLICT DO NOTHING failed with 40001 when the old index was marked dead during the statement.
- **Cause.** The statement keeps its arbiters, but the table's layout omits an index that is not ready.
- **Fix.** A conflict search in such an index finds nothing, since inserts skip it too. A duplicate that was found in it earlier gives 23505.
- **Cost.** None.
- **Test.** `tests/indexes/regressions/test_concurrent_reindex_fails_running_insert.py`.
