# Polars' sum of a `bigint` column wraps around (open)

Found by a model that tested the analytics fixes.

- **Cause.** Polars sums Int64 in 64 bits, also in its own frames.
- **Attempts.** Showing the column as `decimal(38, 0)` fails with a SchemaError. A cast to Int128 gives the right sum, but `to_arrow()` then fails, so the type stays. A cast to a decimal after the scan was not tried; it would change the type of every `bigint` key.
- **Test.** `tests/regressions/test_polars_bigint_sum_overflows.py`
