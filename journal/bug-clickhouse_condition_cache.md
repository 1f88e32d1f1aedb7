# A running ClickHouse skipped matching rows after a column took another's name

Found by a model that tested the clients and connectors.

- **Symptom.** After a rename, `WHERE status = 3` gave 0 of 1,000 rows in a process that had run it before.
- **Cause.** ClickHouse's query condition cache is keyed by file and column name, and schema changes keep the files.
- **Fix.** The printed settings turn that cache off.
- **Cost.** Repeated filters read their row groups again (not measured).
- **Test.** `tests/regressions/test_clickhouse_condition_cache.py`
