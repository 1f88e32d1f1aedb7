# ClickHouse's IN misses decimals

Found by a model that tested clients and connectors.

- **Cause.** The engine's conversion of the constants. For 19.99, `a IN (19.99, 4.35)` is 0 and `a = 19.99` is 1 on ClickHouse's own MergeTree table (chdb, ClickHouse 26.12), without Waterline.
- **Attempts.** `Decimal(12,2)` and `Decimal(76,20)` behave alike. Each of its 1,050 boolean settings was inverted in turn, and none gave PostgreSQL's result.
- **Rejected.** Showing the column as a float would make sums inexact.
- **Other types.** The 10,000 amounts from 0.01 to 100.00 were looked up in 12 decimal types with scales from 2 to 40. Scale 2 misses 573, scale 20 misses 5,940, and the best, scale 3, misses 74.
- **Other settings.** chdb has no release newer than ClickHouse 26.12. `compatibility` of 21.1 or 24.8 and the Trino dialect change nothing, and chdb lacks the transpiler for PostgreSQL's dialect. `CREATE FUNCTION` cannot replace an operator. A lambda in `WITH` can, but only for its own statement, so printed settings cannot.
- **Test.** `tests/analytics/regressions/test_clickhouse_in_list_misses_decimals.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two.
