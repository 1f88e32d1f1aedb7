# An offloaded SELECT DISTINCT returned duplicates

- **Found by** a model that read the split of the select list.
- **Symptom:** `SELECT DISTINCT id IS NULL` and `SELECT DISTINCT least(id, 2)` returned a row for each distinct `id`. `SELECT DISTINCT amount::text` lost `1.00` beside `1.0`.
- **Cause:** PostgreSQL computed such expressions from remote columns, so the query server compared their operands.
- **Fix:** the select list of a `DISTINCT` query is never split. The generator compares one such query for each expression.
- **Cost:** none. The list already had to be on the allowlist.
- **Tests:** `tests/analytics/regressions/test_offloaded_distinct_returns_duplicates.py`.
