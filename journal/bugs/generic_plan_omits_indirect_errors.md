# generic_plan_omits_indirect_errors

- **Found by:** A model that tested the fixes of the statement cache.
- **Symptom:** A recurring UPDATE still lost the error of an invalid date that reached `to_date` through a WITH column or an inlined SQL function.
- **Cause:** The first fix inspected the query before the planner pulls up subqueries and inlines functions.
- **Fix:** There is no generic plan if a subquery in FROM or WITH outputs a value, or if a condition calls a user's SQL function.
- **Cost:** Such statements are planned each time.
- **Tests:** `tests/sessions/regressions/test_generic_plan_omits_indirect_errors.py`.
