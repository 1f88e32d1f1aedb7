# A backslash in a LIKE pattern escapes nothing

Found by a model that tested clients and connectors.

- **Cause.** DuckDB, Polars and Trino have no default escape character. In PyIceberg a backslash escapes only `%`.
- **Fix.** DuckDB's printed settings shadow its four LIKE operators with temporary macros. Those for PyIceberg translate the pattern again, for Waterline's tables.
- **Remained.** Polars 2.2, its newest release, also refuses `ESCAPE`, and its plans [cannot be rewritten](polars_uuid_filter_misses_rows.md). Trino's settings are the properties of one catalog, which do not reach its operators. PyIceberg still takes `_` literally: no Iceberg predicate expresses it, and an error would end filters such as `LIKE 'order_%'` that are right for most data.
- **Cost.** Users must run `waterline connect` again. The macros apply to every table of that DuckDB connection.
- **Test.** `tests/analytics/regressions/test_like_lacks_default_escape.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two. The printed remedy was removed.
