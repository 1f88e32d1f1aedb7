# Unused expressions changed the outcome of an offloaded query

- **Found by** a model that reviewed offloading.
- **Symptom:** a query whose only aggregate is in an unused window returned every row. `CASE WHEN false AND id > 0 THEN to_jsonb(1 / 0) END` raised an error.
- **Cause:** unused windows are not deparsed. The condition had become a remote column, so constant folding reached the branch.
- **Fix:** `HAVING true` keeps the aggregation. The outputs are prepared before the request, in a subtransaction.
- **Cost:** one subtransaction for a statement whose select list PostgreSQL computes.
- **Tests:** `tests/analytics/regressions/test_offload_mishandles_unused_expressions.py`.
