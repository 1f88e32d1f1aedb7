# joined_exists_is_quadratic

- **Found by:** A model that tested offloading.
- **Symptom:** NOT EXISTS over a join with a small table took 1.5 s locally, and over 30 s offloaded.
- **Cause:** The rows for one key were counted in the key's own table, before the join multiplied them.
- **Fix:** The key's frequency applies to the largest other table of the subquery, if that has more rows.
- **Cost:** The estimate ignores joined views and subqueries, and correlations in a JOIN's ON clause.
- **Tests:** `tests/analytics/regressions/test_joined_exists_is_quadratic.py`.
