# ClickHouse truncated constants and quotients to nine digits

Found by a model that reviewed the [fix of overflowing products](clickhouse_numeric_product_overflows.md).

- **Symptom.** On a plain `numeric`, `rate = '0.0000000001'` matched 0, and `rate / 3` had 9 fractional digits. Plain Parquet gives PostgreSQL's rows.
- **Cause.** ClickHouse converts a quoted constant to the column's type, and a quotient has the dividend's scale. The catalog showed the column as `Decimal(76, 9)`.

| Type shown | Wrong without an error (from the earlier entries' runs) |
|---|---|
| `Decimal(38,20)`, as in plain Parquet | `1 / rate` gives 0.069 for 5.263 |
| `Decimal(76,20)` | `6 / (a * b)`, 500000³ |
| `Decimal(76,9)` | Constants and quotients with more digits |

- **Fix.** Any scale below the file's truncates, and the file's own overflows, so no type is right. The catalog refuses the column, as it does `citext`.
  `analytics.allow_decimal_rescaling` declares that 9 digits suffice, and serves `Decimal(76, 9)`, whose errors are the smallest of the three.
- **Wrong guess.** Two fixes in a row assumed that some decimal type makes ClickHouse's arithmetic right.
- **Cost.** At default settings ClickHouse reads a table with a plain `numeric` only as `TABLE__partial`.
- **Test.** `tests/analytics/regressions/test_clickhouse_truncates_to_nine_digits.py`
