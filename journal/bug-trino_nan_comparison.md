# Trino's `>=` misses NaN (open)

Found by a model that tested clients and connectors.

- **Cause.** Trino compares floats as IEEE 754 does. `SELECT nan() >= 2` is false without any table, so neither files nor metadata can change it.
- **Test.** `tests/regressions/test_trino_nan_comparison.py`
