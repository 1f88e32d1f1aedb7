# ClickHouse divides an integer by a product of `numeric` columns wrongly

Found by a model that tested the fixes of the catalog.

- **Cause and attempts.** They are those of [the overflow of products](clickhouse_numeric_product_overflows.md).
- **Test.** `tests/analytics/regressions/test_clickhouse_division_by_numeric_product.py`

**Resolution.** Fixed with that overflow, by showing ClickHouse `Decimal(76,9)`.
