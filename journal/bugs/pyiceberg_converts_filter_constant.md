# PyIceberg rounded a filter's constant to the column's type

Found by a model while it fixed [NOT IN](pyiceberg_not_in_returns_nulls.md).

- **Symptom.** On an `integer` column, `> 1.5` missed 2, and `< 3000000000` returned NULL. Its source shows the same rounding for `real`, for a `datetime` against a `date`, and for a Python float against a `numeric`.
- **Cause.** PyIceberg rounds when it binds a filter, and replaces a comparison with a constant out of range by true or false.
- **Fix.** The printed settings rewrite the filter when a scan is created. They take the adjacent value of the column's type, and choose the operator by the sign of the rounding error. Other catalogs keep PyIceberg's semantics.
- **Also fixed.** `= 'Infinity'` on a `real`, and IN with a zero of the other sign.
- **Cost.** Users must run `waterline connect` again. As in PostgreSQL, `real_column = 0.1` now selects nothing, and `= '0.1'` selects 0.1.
- **Test.** `tests/analytics/regressions/test_pyiceberg_converts_filter_constant.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two. The printed remedy was removed.
