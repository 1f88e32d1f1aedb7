# function_plan_trusts_concurrent_index

- **Found by:** A model that tested the core.
- **Symptom:** As in [old_snapshot_trusts_concurrent_index](old_snapshot_trusts_concurrent_index.md), for a cursor's stable function that CALL or DO had called first.
- **Cause:** The planner considered the transaction's older snapshots only inside a query, but a function can also be called without one.
- **Fix:** It considers them for every plan.
- **Cost:** A READ COMMITTED transaction that has read before a schema change removes no join until it ends.
- **Tests:** `tests/indexes/regressions/test_function_plan_trusts_concurrent_index.py`.
