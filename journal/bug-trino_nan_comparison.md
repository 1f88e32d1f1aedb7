# Trino's `>=` misses NaN (open)

Found by a model that tested clients and connectors.

- **Cause.** Trino compares floats as IEEE 754 does. `SELECT nan() >= 2` is false without any table, so neither files nor metadata can change it.
- **Attempt.** conda-forge has no Trino newer than 434.
- **Test.** `tests/regressions/test_trino_nan_comparison.py`
