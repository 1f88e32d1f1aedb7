# Grouping sets merged equivalent keys

- **Found by** a model that compared offloaded statements with local ones.
- **Symptom:** `GROUP BY GROUPING SETS (amount, amount::numeric)` returned both keys in each set, where PostgreSQL sets one to NULL. So did `id + 2` beside `id
  + (1 + 1)`.
- **Cause:** PostgreSQL compares keys by syntax. The query server compared their bound values, and the compute node sent some different expressions as the same
  SQL.
- **Fix:** with several sets, the query server refuses keys with one value and different syntax, and the compute node keeps a statement local if two keys may
  have the same SQL.
- **Cost:** the query server also refuses one expression that is written with and without a table's name in two sets.
- **Tests:** `tests/analytics/regressions/test_grouping_sets_merge_equivalent_keys.py`.
