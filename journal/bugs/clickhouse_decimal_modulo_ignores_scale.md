# ClickHouse's `%` ignores the scale of a decimal

Found by a model that tested clients and connectors.

- **Symptom.** On a `numeric(12,2)` column, `amount % 100 = 0` matches 37.00, and `amount % 1 <> 0` misses 19.99.
- **Cause.** The results are the remainders of the unscaled integers: `19.99 % 100` is 0.99, also on ClickHouse 26.12's own tables. A decimal divisor of another scale is wrong too: `% 100::decimal(12,2)` on a plain `numeric` column differed for 19,998 of 20,000 rows.
- **Attempts,** in chdb on ClickHouse's tables.
  - Each of the 1,157 boolean settings was inverted in turn, and none changed the values. Nor did `compatibility` from 21.8 to 25.8, or the Trino dialect. `CREATE FUNCTION modulo` is refused.
  - Precisions 9, 18, 38 and 76 give the same remainders. With `Decimal(76,20)` all are 0.
  - A `Float64` column corrects both filters, but makes amounts inexact: `19.99 % 1` is 0.9899999999999984.
- **Workaround.** Give both operands one scale. Through the catalog, `amount::decimal(18,4) % 100::decimal(18,4)` matched PostgreSQL for all of 20,000 positive and negative amounts, on `numeric(12,2)` and plain `numeric`. `% 100.00` is no workaround: it differed for 18,238.
- **Test.** `tests/analytics/regressions/test_clickhouse_decimal_modulo_ignores_scale.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two.
