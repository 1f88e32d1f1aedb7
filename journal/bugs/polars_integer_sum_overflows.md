# Polars' sum of an `integer` column wrapped around

Found by a model that tested clients and connectors.

- **Cause.** Polars sums Int32 in 32 bits.
- **Fix.** The printed `scan_table` promotes `int` to `long` in the loaded table's schema.
- **Cost.** Such columns are Int64 in Polars, and take twice the memory. Users must run `waterline connect` again.
- **Test.** `tests/analytics/regressions/test_polars_integer_sum_overflows.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two. The printed remedy was removed.
