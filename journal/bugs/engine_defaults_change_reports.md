# The engines' defaults changed reports

Found by a model that tested the fixes of analytics and verify.

- **Symptom.** ClickHouse found no unmatched rows in a LEFT JOIN with counts, kept duplicates under EXCEPT, and filtered on an alias instead of the column. DuckDB put NULL last under DESC, and divided integers as floats.
- **Cause.** The printed settings left these defaults.
- **Fix.** They set DuckDB's `default_null_order`, and ClickHouse's `join_use_nulls` and the modes of its three set operations. ROLLUP and aggregates of no rows also gave 0 for NULL, so they set `group_by_use_nulls` and `aggregate_functions_null_for_empty`. Without `cast_keep_nullable`, a cast of the new NULL values would fail.
- **Attempts.** The other two settings make right answers wrong, so they are not printed.
  - With `integer_division`, DuckDB truncates `sum(bigint_column) / count(*)` and `extract(month FROM day) / 3`, which are `numeric` in PostgreSQL, and refuses `interval / 2`. A macro for `/` with an overload for integers keeps intervals, but truncates the same two.
  - With `prefer_column_name_to_alias`, ClickHouse sorts `SELECT -cents AS cents ... ORDER BY cents` by the column, and refuses `sum(cents) AS cents ... ORDER BY cents`.
- **Also open,** as the finder saw them, without a test. DuckDB: SIMILAR TO takes `%` literally. ClickHouse: NOT IN of a subquery with NULL returns rows, also with `transform_null_in`; a decimal quotient has the dividend's scale; `length` and `upper` work on bytes; NULL is last under DESC. ClickHouse and Polars: integer division, and a cast of `numeric` to integer truncates.
- **Cost.** Users must run `waterline connect` again. The settings apply to every table of the session, and the changelog has the steps for queries that relied on the defaults. Speed was not measured.
- **Test.** `tests/analytics/regressions/test_engine_defaults_change_reports.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two. The printed remedy was removed.
