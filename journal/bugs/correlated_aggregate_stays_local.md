# correlated_aggregate_stays_local

- **Found by:** A model that tested offloading.
- **Symptom:** A correlated aggregate with an inequality ran locally for over 20 s, and offloaded in 0.7 s.
- **Cause:** The check for quadratic subqueries assumed that PostgreSQL stops at the first match, which an aggregate cannot.
- **Fix:** An aggregate without GROUP BY is exempt, unless the local plan has a correlated limit or an index scan with two correlated bounds.
- **Cost:** The rule reads the whole plan, so one such scan keeps every aggregate of the statement local. A row comparison with IN still stays local.
- **Tests:** `tests/analytics/regressions/test_correlated_aggregate_stays_local.py`.
