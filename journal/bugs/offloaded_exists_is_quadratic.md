# An offloaded EXISTS was quadratic

- **Found by** a model that tested reports.
- **Symptom:** `NOT EXISTS` with an equality on four regions and an inequality took 0.6 s locally, and over 45 s offloaded.
- **Cause:** PostgreSQL stops at a row's first match. DataFusion evaluates the inequality for every pair of rows with equal keys.
- **Fix:** a query stays local if a subquery is correlated by a condition other than an equality, unless the statistics show that an outer row has at most 200
  candidates. `ANY` and `ALL` with an inequality count too, and so does an outer join if the local plan has an anti
  join.
- **Cost:** the estimate uses one column of a table, so a key that is an expression or a view's column keeps the query local. The query server's own port still
  compares all pairs.
- **Tests:** `tests/analytics/regressions/test_offloaded_exists_is_quadratic.py`.
