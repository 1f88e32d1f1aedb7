# generic_plan_skips_stable_call

- **Found by:** A model that tested the fixes of the statement cache.
- **Symptom:** A recurring UPDATE committed although the stable function in its condition now raised an error.
- **Cause:** PostgreSQL evaluates that call for an estimate. The first fix considered only calls on the statement's values.
- **Fix:** A user's stable function on no column, in a condition or a policy, prevents a generic plan.
- **Cost:** Such statements are planned each time, as in PostgreSQL.
- **Tests:** `tests/sessions/regressions/test_generic_plan_skips_stable_call.py`.
