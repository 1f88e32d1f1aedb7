# An offloaded statement took no row locks

- **Found by** a model that reviewed the design.
- **Symptom:** a `WITH` query with a `FOR UPDATE` subquery in an unread column locked nothing. The errors of such a column were lost too.
- **Cause:** the column was sent as NULL, although PostgreSQL evaluates every column of a `WITH` query that it materializes.
- **Fix:** a statement stays local if its plan locks rows, or if a materialized `WITH` query has a computed column that is not on the allowlist.
- **Cost:** such statements run locally.
- **Tests:** `tests/analytics/regressions/test_offload_omits_row_locks.py`.
