# Engines round cents differently

Found by a model that tested clients and connectors.

**Symptom and cause.** PostgreSQL rounds ties away from zero. A cast to a smaller scale truncates in ClickHouse 26.12 (3.7981 gives 3.79) and rounds ties to even in Polars 2.2 (0.285 gives 0.28). DuckDB 2.0 divides decimals as floats, so `round(19.99 / 2, 2)` is 9.99. Each does so on its own tables too.

**Attempts,** on the engines' own tables.

| Engine | Attempt | Result |
|---|---|---|
| ClickHouse | Each of 1,157 boolean settings inverted; `compatibility`; the Trino dialect | Still truncates |
| ClickHouse | Precisions from 9 to 76, scale 20, `Float64` | Still truncates |
| ClickHouse | `CREATE FUNCTION CAST` | Refused |
| Polars | Scales 6 and 10; `polars.Config` has no rounding mode | Still 0.28 |
| Polars | Float64 | Corrects this cast, but `round(total / 2, 2)` changes from 10.00 to 9.99 |
| DuckDB | `integer_division`; `decimal(38,20)` | Still a float |
| DuckDB | A macro for `/` with a decimal overload that casts the quotient to scale 10 | Corrects the report, but also captures integers, rounds 9.995e-9 to 1e-8, and a product of four quotients fails |
| DuckDB | The overload calls `decimal_division` | Refused for `decimal` and `decimal(38,20)` parameters. With `decimal(12,2)` it corrects the report, but arguments are cast to that type, so `0.0049 / 2` is 0. The product fails too. |
| DuckDB | A macro that branches on `typeof` | The result is a float again, and `interval / 2` fails |

**Workarounds,** through the catalog, on 20,000 positive and negative `numeric(12,2)` amounts. Each replacement matched PostgreSQL for all of them.

| Engine | Expression | Differing rows | Replacement |
|---|---|---|---|
| ClickHouse | `CAST(total * tax_rate AS decimal(12,2))` | 10,000 | `round(total * tax_rate, 2)` |
| Polars | The same | 100 | The same |
| ClickHouse | `round(total * 1.19, 2)` | 122 | `round(total * 1.19::decimal(3,2), 2)` |
| ClickHouse | `round(total / 2, 2)` | 10,000 | `round(total::decimal(18,6) / 2, 2)` |
| DuckDB | `round(total / 2, 2)` | 619 | `round(decimal_division(total, 2), 2)` |

The finder also saw once, without a test, that Trino's `avg` and decimal quotients keep only the operands' scale. No fix was tried for that.

**Test.** `tests/analytics/regressions/test_engines_round_cents_differently.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two.
