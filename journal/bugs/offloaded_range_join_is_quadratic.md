# Offloaded range joins took quadratic time

- **Found by** a model that reviewed offloading.
- **Symptom:** on 200,000 rows, joins on `BETWEEN` or `OR` and subqueries for the previous row took 1 to 4.5 s locally, and hit a timeout of 15 s when offloaded (a busy machine).
- **Cause:** the estimate assumed that a query server reads each table once. Without an equality it compares all pairs of rows.
- **Fix:** a plan stays local if an index scan takes values from outer rows and compares none of them for equality.
- **Cost:** such a join with only a few outer rows stays local too.
- **Tests:** `tests/analytics/regressions/test_offloaded_range_join_is_quadratic.py`.
