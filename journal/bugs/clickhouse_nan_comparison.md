# ClickHouse's `>` misses NaN

Taken from the project's known issues.

- **Cause.** ClickHouse compares floats as IEEE 754 does. `nan > 2` is 0 on ClickHouse's own MergeTree table (chdb, ClickHouse 26.12), without Waterline.
- **Attempts.** Each of its 1,050 boolean settings was inverted in turn, and none gave PostgreSQL's result. `CREATE FUNCTION greater` is refused. The files already omit the bounds of a chunk with NaN, so the row reaches the comparison.
- **Rejected.** Storing infinity for NaN would change a plain SELECT. Refusing the column would end queries that are right.
- **Second attempt.** [Other settings and dialects](clickhouse_in_list_misses_decimals.md) change nothing.
- **Test.** `tests/analytics/regressions/test_clickhouse_nan_comparison.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two.
