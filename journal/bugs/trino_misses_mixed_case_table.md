# Trino could not read a table with a capital letter in its name

Found by a model that tested the clients and connectors.

- **Symptom.** `"OrderLine"` was listed, but did not exist for queries. DuckDB missed the tables of one of two schemas that differ only in case.
- **Cause.** Trino requests names in lowercase, DuckDB requests the first schema that matches in any case, and the catalog compared exactly.
- **Fix.** The catalog matches schemas and tables in any case, except for PyIceberg and ClickHouse. Tables whose full names differ only in case were already refused.
- **Cost.** Those engines list the tables of both such schemas under either name.
- **Test.** `tests/analytics/regressions/test_trino_misses_mixed_case_table.py`
