# Polars rounds a constant to `real`

Found by a model that tested the analytics fixes.

- **Cause.** Polars gives a literal the column's type. PostgreSQL does so only for the members of an IN list.
- **Attempts.** Promoting the column to `double` corrects `>=`, `<` and `>`. But on a Float64 column, `IN (4.7, 1.1)` misses the row that it finds now, so the type stays.
- **Second attempt,** on Polars 2.2, its newest release. The scan's Python hook gets the constant already rounded, so it can neither restore it nor tell it from `4.7::real`, which is right. The plan [cannot be rewritten](polars_uuid_filter_misses_rows.md). `score >= 4.7::float8` gives PostgreSQL's rows.
- **Test.** `tests/analytics/regressions/test_polars_rounds_real_constant.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two.
