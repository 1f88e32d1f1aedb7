# generic_plan_omits_errors

- **Found by:** A model that tested the documents' caveats.
- **Symptom:** Once an unprepared UPDATE had recurred, it committed with an invalid date in its condition, where PostgreSQL fails with 22008. Invalid patterns and the calls of a removed join lost their errors too.
- **Cause:** PostgreSQL evaluates those when it plans with the values. The cache inspected only the finished generic plan.
- **Fix:** `planner_effects.rs` decides on the query. There is no generic plan if an estimate does more than compare a value, or if the plan lacks a foldable call on one.
- **Cost:** Such statements are planned each time.
- **Tests:** `tests/sessions/regressions/test_generic_plan_omits_errors.py`.
