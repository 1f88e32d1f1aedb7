# ClickHouse orders UUIDs by their second half first

Found by a model that tested clients and connectors.

- **Cause.** That is the order of its UUID type, also on ClickHouse's own MergeTree table (chdb, ClickHouse 26.12), without Waterline.
- **Attempt.** Each of its 1,050 boolean settings was inverted in turn, and none gave PostgreSQL's result.
- **Rejected.** Showing the column as 16 bytes would break its output, and equality with a UUID's text.
- **Second attempt.** [Other settings and dialects](clickhouse_in_list_misses_decimals.md) change nothing. As a String, which the files would have to store too, the column fails in a comparison with a UUID.
- **Test.** `tests/analytics/regressions/test_clickhouse_uuid_order.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two.
