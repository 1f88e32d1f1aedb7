# REINDEX INDEX waited for the REINDEX of another index

- **Found by** a model that tested DDL.
- **Symptom.** REINDEX INDEX waited for an open REINDEX of another index of its table, and two that started together failed with 40P01.
- **Cause.** A build derives the table's layout, which called `RelationGetIndexAttrBitmap`. That function locks every index of the table.
- **Fix.** The layout reads the key columns from the indexes' definitions, under the table's lock alone.
- **Cost.** None by count.
- **Test.** `tests/indexes/regressions/test_reindex_waits_for_other_index.py`.
