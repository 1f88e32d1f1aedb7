# query_server_negation_skips_overload

- **Found by:** A model that tested the reports.
- **Symptom:** With a user's `=` or `<` for `varchar`, `= ALL` and `NOT BETWEEN` used the built-in comparison.
- **Cause:** The search for overloads saw the operators of the binder's rewrite.
- **Fix:** ALL, NOT IN and comparisons of rows check the operator that PostgreSQL looks up, and NOT BETWEEN is bound with `<` and `>`.
- **Cost:** Such a statement is refused, like any with an overload.
- **Tests:** `tests/analytics/regressions/test_query_server_negation_skips_overload.py`.
- **Fixed later:** [query_server_date_skips_cast](query_server_date_skips_cast.md).
