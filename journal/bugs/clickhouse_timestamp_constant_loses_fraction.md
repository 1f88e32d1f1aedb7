# ClickHouse drops the fraction of a timestamp constant

Found by a model that tested clients and connectors.

- **Symptom.** `created_at <= TIMESTAMP '2023-03-31 23:59:59.999999'` omits a row at 23:59:59.5. So does `'...'::timestamp`.
- **Cause.** The literal is parsed as `toDateTime(...)`, and the type is an alias of `DateTime`. Both have whole seconds, also on ClickHouse 26.12's own tables.
- **Attempts,** in chdb on those tables.
  - Each of the 1,157 boolean settings was inverted in turn, and none kept the fraction. `date_time_input_format` has no effect, and `CREATE FUNCTION` cannot replace `toDateTime` or `CAST`.
  - The Trino dialect corrects the literal, but not the cast. It also makes right results wrong: `greatest(1, NULL)` is NULL, and `'new_year' LIKE 'new\_%'` is false. chdb lacks the transpiler for PostgreSQL's dialect.
  - `cast_string_to_date_time_mode = 'basic'` gives an error instead. It also refuses comparisons that are right today, with `'2023-03-31 00:00:00+00'`, which is PostgreSQL's output format, and with `'2023-03-31T00:00:00Z'`.
  - A `DateTime64(9)` column gives the same rows, and a `String` fails. A `DateTime` column gives the right rows for this filter, but loses the fraction of every value.
- **Workaround.** An untyped string, or `'...'::timestamp(6)`. Through the catalog, both matched PostgreSQL for all of 20,000 rows, on `timestamp` and `timestamptz`; the typed literal differed for 999.
- **Test.** `tests/analytics/regressions/test_clickhouse_timestamp_constant_loses_fraction.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two.
