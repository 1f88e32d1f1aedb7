# An offloaded EXISTS dropped an aggregate of the outer query

- **Found by** a model that tested reports.
- **Symptom:** `SELECT EXISTS (SELECT count(regions.id) FROM orders) FROM regions` returned a row for each region instead of one.
- **Cause:** an unread column that is not on the allowlist is sent as NULL. With it went the outer query's only aggregate.
- **Fix:** an aggregate query without `GROUP BY` gets `HAVING true` if it has a subquery, as it did with a window clause.
- **Cost:** none.
- **Tests:** `tests/analytics/regressions/test_offloaded_exists_drops_outer_aggregate.py`.
