# ClickHouse divided an integer by a plain `numeric` wrongly

Found by a model that tested analytics.

- **Symptom.** `1 / rate` gave 0.069 for 5.263. `1000000 / rate` was also wrong for `numeric(38,18)`.
- **Cause.** ClickHouse multiplies an integer dividend by 10^(2 * scale) in the divisor's width, and does not check 128 bits for overflow.
- **Fix.** The catalog shows ClickHouse a decimal of over 18 digits and a scale of 10 or more as `decimal(76, s)`. The files stay the same. `sum(a) / sum(b)` and `a * b`, which failed, now work.
- **Cost.** 256-bit arithmetic (not measured). `1 / (a * b)` needs 80 digits: it used to fail and is now wrong, as `clickhouse_division_by_numeric_product` shows. So are [large products](clickhouse_numeric_product_overflows.md) of three or four columns. No scale both fits the first quotient and makes the product fail. The old bug was worse, since it hit every division of an integer by such a column.
- **Test.** `tests/analytics/regressions/test_clickhouse_division_by_plain_numeric.py`
