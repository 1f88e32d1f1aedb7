# Grouping sets merged equivalent keys

- **Found by** a model that compared offloaded statements with local ones.
- **Symptom:** `GROUP BY GROUPING SETS (amount, amount::numeric)` returned both keys in each set, where PostgreSQL sets one to NULL. So did `id + 2` beside `id + (1 + 1)`.
  `SELECT DISTINCT units, units::int` of a domain failed with SQLSTATE 42804.
- **Cause:** PostgreSQL compares keys by syntax. The query server compared their bound values, and the compute node sent some different expressions as the same SQL.
  It also gave such expressions one remote column, whatever their types.
- **Fix:** with several sets, the query server refuses keys with one value and different syntax, and the compute node keeps a statement local if two keys may have the same SQL.
  A remote column is shared only by expressions of one type.
- **Cost:** the query server also refuses one expression that is written with and without a table's name in two sets. Offloaded statements then run locally.
- **Tests:** `tests/analytics/regressions/test_offload_merges_equivalent_expressions.py`.
