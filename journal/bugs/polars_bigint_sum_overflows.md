# Polars' sum of a `bigint` column wraps around

Found by a model that tested the analytics fixes.

- **Cause.** Polars sums Int64 in 64 bits, also in its own frames.
- **Attempts.** Showing the column as `decimal(38, 0)` fails with a SchemaError. A cast to Int128 gives the right sum, but `to_arrow()` then fails, so the type stays.
- **Second attempt,** on Polars 2.2, its newest release. A cast to `Decimal(38, 0)` after the scan gives the right sum, but `col / 2` then rounds 3.5 to 4, and `&` and joins with Int64 fail. With Int128, `to_pandas()` fails too.
- **Test.** `tests/analytics/regressions/test_polars_bigint_sum_overflows.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two.
