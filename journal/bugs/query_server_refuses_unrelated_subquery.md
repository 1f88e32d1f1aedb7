# query_server_refuses_unrelated_subquery

- **Found by:** A model that tested the reports.
- **Symptom:** Grouping sets with a subquery in a key were refused beside any other subquery.
- **Cause:** The refusal of a key's copy did not tell subqueries apart.
- **Fix:** An uncorrelated subquery is no copy of a correlated one. Comparing their syntax was rejected, because PostgreSQL also matches a copy that qualifies a name differently.
- **Cost:** Two correlated subqueries, or an uncorrelated key, are still refused.
- **Tests:** `tests/analytics/regressions/test_query_server_refuses_unrelated_subquery.py`.
