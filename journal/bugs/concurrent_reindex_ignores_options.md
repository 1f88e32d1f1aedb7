# REINDEX CONCURRENTLY accepted invalid options

- **Found by** a model that tested the fixes of DDL across nodes.
- **Symptom.** An unknown option or tablespace succeeded on a partitioned table without partitions, since the fix of
  `concurrent_reindex_checks_before_lock`, and on a table with only a primary key.
- **Cause.** The statement is split into one for each index, and only those checked the options.
- **Fix.** The options are checked before the first index.
- **Cost.** None.
- **Test.** `tests/indexes/regressions/test_concurrent_reindex_ignores_options.py`.
