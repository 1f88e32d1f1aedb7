# A running ClickHouse skipped matching rows after a column took another's name

Found by a model that tested the clients and connectors.

- **Symptom.** After a rename, `WHERE status = 3` gave 0 of 1,000 rows in a process that had run it before.
- **Cause.** ClickHouse's query condition cache is keyed by file and column name, and schema changes keep the files.
- **Fix.** The printed settings turn that cache off.
- **Cost.** Repeated filters read their row groups again (not measured).
- **Test.** `tests/analytics/regressions/test_clickhouse_condition_cache.py`

## Second fix

ClickHouse with default settings still returned 0 rows for 100.

- **Rejected.** Refusing `ReusedName` and rewriting the files. It costs a rewrite of the table, and it compares only with the names that a file was written with.
  It misses a name that two columns held one after the other since, as in the test `rename_twice`.
- **Chosen.** The cache also distinguishes the table's UUID, which comes from the catalog. For ClickHouse the UUID now depends on the schema. The setting is no longer printed.
- **Cost.** No rewrite and no refusal. ClickHouse gets its own metadata file and manifest list: 2 more PUTs for a position that another engine also reads.
