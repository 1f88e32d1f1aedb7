# Products of `numeric` columns overflow in ClickHouse

Found by a model that tested the fixes of the catalog.

- **Symptom.** 500000³ over plain `numeric` columns gives 9.2e15, and `2000 * 50 * 1 * 1` over `numeric(38,18)` columns gives -15792. `6 / (a * b)` is wrong too (`clickhouse_division_by_numeric_product`). All three were errors before the [fix of `1 / rate`](clickhouse_division_by_plain_numeric.md).
- **Cause.** Scales add up in a product. ClickHouse refuses a scale above 76, but does not check the 256-bit value for overflow.
- **Attempt.** 17 expressions ran on chdb (ClickHouse 26.12) over values cast to each candidate type for plain `numeric`, without the catalog. A quotient counted as right within 1e-6, and any other result only if exact.

| Type | Wrong | Errors | Wrong results |
|---|---|---|---|
| `Decimal(76,20)`, the current type | 2 | 2 | `6 / (a * b)`, 500000³ |
| `Decimal(38,20)`, the earlier type, and `Decimal(76,39)` | 2 | 11 | `1 / a`, `1000000 / a` |
| `Decimal(76,26)` | 1 | 7 | `6 / (a * b)` |
| `Decimal(76,18)` | 2 | 1 | Four factors; a stored value loses digits |
| `Decimal(76,9)` | 1 | 1 | A stored value loses digits |
| `Float64` | 5 | 0 | `0.1 + 0.2`, products, stored values |
| `String` | 1 | 15 | 9 sorts after 10 |

- **Settings.** `decimal_check_overflow`, `compile_expressions` and `sql_compatible_division_for_integers` change no count. A precision of 39 or 50 behaves as 76. A SQL function cannot replace `multiply`.
- **Without Waterline.** 500000³ and `6 / (a * b)` are equally wrong on ClickHouse's own MergeTree table. Each of its 1,050 boolean settings was inverted in turn, and none gave PostgreSQL's result.
- **First decision.** The type stayed. Scale 9 gets all three expressions right, but changes values in a plain `SELECT`. Scale 26 turns the overflow of three factors into an error, but also refuses small products, `a * b / c` and `sum(a * b) / sum(b)`, which are right now, and it keeps the wrong quotient. The earlier `Decimal(38,18)` was wrong even for `2000 * 50`.
- **Not tried then.** The smallest scale that a table's values need. The catalog would need that statistic for each file, and one value with 20 digits would bring the bug back.
- **Second attempt.** [Other settings and dialects](clickhouse_in_list_misses_decimals.md) change nothing. `WITH (x, y) -> multiplyDecimal(x, y) AS multiply` corrects both expressions, but each statement must include it.
- **Tests.** `tests/analytics/regressions/test_clickhouse_numeric_product_overflows.py` and `test_clickhouse_division_by_numeric_product.py`.

## Fix

The only wrong result of `Decimal(76,9)` was a value that lost digits, so that case is now refused. From format 4 a file's descriptor has the largest scale that a
value of each wide decimal needs. Defaults and manifest bounds are rescaled too. Serving the declared type would equal plain Parquet, but there `20 * 20` gives 59.7 at
scale 18. A scale that follows the values would change a quotient's digits with the data.

- **Limit.** 256 bits still end: `600000 / (a * b * b * b)` and 500000⁶ are wrong, as on ClickHouse's own `Decimal(76,9)`. A quotient has 9 digits instead of 20.
- **Cost.** One 128-bit remainder for each written value of a wide decimal, and 1 or 2 bytes for each column of a file in the manifest. Files of earlier formats with such a
  column are rewritten once. A column that stores an unrounded quotient is refused to ClickHouse.
