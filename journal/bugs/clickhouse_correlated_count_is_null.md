# In ClickHouse a correlated count of no rows is NULL

Found by a model that tested clients and connectors.

- **Symptom.** `WHERE (SELECT count(*) FROM refunds r WHERE r.order_id = o.id) = 0` finds no order.
- **Cause.** EXPLAIN shows a count by key, then a left join that does not restore 0 for unmatched rows. ClickHouse 26.12 does the same on its own tables, without Waterline.
- **Attempts,** in chdb on those tables.
  - Each of the 1,157 boolean settings was inverted in turn, and none gave 0. Nor did either `correlated_subqueries_default_join_kind`, or turning off `join_use_nulls` and `aggregate_functions_null_for_empty` together.
  - Required and nullable keys give the same result, so the catalog's schema cannot help.
  - `CREATE FUNCTION count` is refused. The Trino dialect gives NULL too, and chdb lacks the transpiler for PostgreSQL's.
  - `allow_correlated_subqueries = 0` gives an error instead, but it disables correlated subqueries as a whole, and `NOT EXISTS` is right today.
- **Workaround.** `NOT EXISTS`, or `coalesce((SELECT count(*) ...), 0)`. Through the catalog, the latter matched PostgreSQL for all of 20,000 orders; the bare count differed for 19,000.
- **Test.** `tests/analytics/regressions/test_clickhouse_correlated_count_is_null.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two.
