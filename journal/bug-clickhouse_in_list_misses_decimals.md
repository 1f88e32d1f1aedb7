# ClickHouse's IN misses decimals (open)

Found by a model that tested clients and connectors.

- **Cause.** The engine's conversion of the constants. For 19.99, `a IN (19.99, 4.35)` is 0 and `a = 19.99` is 1 on ClickHouse's own MergeTree table (chdb, ClickHouse 26.12), without Waterline.
- **Attempts.** `Decimal(12,2)` and `Decimal(76,20)` behave alike. Each of its 1,050 boolean settings was inverted in turn, and none gave PostgreSQL's result.
- **Rejected.** Showing the column as a float would make sums inexact.
- **Test.** `tests/regressions/test_clickhouse_in_list_misses_decimals.py`
