# Trino's `>=` misses NaN

Found by a model that tested clients and connectors.

- **Cause.** Trino compares floats as IEEE 754 does. `SELECT nan() >= 2` is false without any table.
- **Metadata.** Nothing prunes the row. In Trino 434, `$files` shows no bounds for the column, the plan evaluates the filter after the scan, and `SELECT reading, reading >= 2` returns `NaN, false`.
- **Files.** A `real`, a negated NaN and a file with only NaN give the same result. Stored as text, the column fails every comparison with a number. With infinity in place of NaN the filter is right, but `= infinity()` gains the row and `is_nan` loses it.
- **Settings.** Each of the 63 boolean session properties was inverted in turn, and none changed the result. A SQL function cannot replace the operator, because its name may not contain `$`. conda-forge has no Trino newer than 434.
- **Test.** `tests/analytics/regressions/test_trino_nan_comparison.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two.
