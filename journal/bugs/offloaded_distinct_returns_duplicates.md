# An offloaded SELECT DISTINCT returned duplicates

- **Found by** a model that tested reports.
- **Symptom:** `SELECT DISTINCT region, refunded_at IS NOT NULL` returned 304 rows instead of 8. `SELECT DISTINCT amount::text` lost `1.00` beside `1.0`.
- **Cause:** PostgreSQL computed such expressions from remote columns, so the query server compared their operands. The generator wrapped every query in a
  subquery, whose list is not split.
- **Fix:** the select list of a `DISTINCT` query is never split. `tests/analytics/clauses.py` generates unwrapped statements whose clauses share a few
  expressions.
- **Cost:** none. The list already had to be on the allowlist.
- **Tests:** `tests/analytics/regressions/test_offloaded_distinct_returns_duplicates.py`.
