# An offloaded query read tables without privileges

- **Found by** a model that reviewed offloading.
- **Symptom:** any role could read any table with `CASE WHEN f() THEN (SELECT ...) END`, where `f` is declared immutable but is false only for the planner.
- **Cause:** the executor checks the relations of the plan, from which the planner had removed the subquery. The SQL comes from the query before planning.
- **Fix:** each execution checks every relation of the SQL, and runs locally if a check fails. Restricting the query server to the plan's tables would miss column
  privileges. Refusing every removed subquery would keep views with an unused scalar subquery local.
- **Cost:** one more privilege check for each relation.
- **Tests:** `tests/analytics/regressions/test_offload_skips_privileges.py`.
