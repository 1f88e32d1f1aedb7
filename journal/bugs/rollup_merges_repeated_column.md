# rollup_merges_repeated_column

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** On the query server, `SELECT region AS area, region AS site ... GROUP BY ROLLUP (area, site)` repeated each detail row instead of giving its subtotal. Offloaded reports were right.
- **Cause:** PostgreSQL identifies a key by its target, and the binder by its value. The refusal of equivalent keys compared only their syntax.
- **Fix:** `check_key_targets` refuses a set that has only some of the targets for which one key stands, as the reference already stated.
- **Open:** The statement is refused, not answered. Considered, not built: a column of its own for the second target. Any other use of the expression, as in HAVING or GROUPING, would then have to choose one of the two keys as PostgreSQL does, which the binder cannot tell from a value.
- **Cost:** None.
- **Tests:** `tests/analytics/regressions/test_rollup_merges_repeated_column.py`, of which the answered case is expected to fail.
