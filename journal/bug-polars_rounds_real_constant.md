# Polars rounds a constant to `real` (open)

Found by a model that tested the analytics fixes.

- **Cause.** Polars gives a literal the column's type. PostgreSQL does so only for the members of an IN list.
- **Attempts.** Promoting the column to `double` corrects `>=`, `<` and `>`. But on a Float64 column, `IN (4.7, 1.1)` misses the row that it finds now, so the type stays.
- **Test.** `tests/regressions/test_polars_rounds_real_constant.py`
