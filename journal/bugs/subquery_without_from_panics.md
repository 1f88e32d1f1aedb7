# subquery_without_from_panics

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** On the query server, `id NOT IN (SELECT 1)` failed with "task panicked". So did ALL, and IN or EXISTS below OR, if the subquery had no FROM.
- **Cause:** These become a mark join, and DataFusion's `optimize_projections` panics if its right input has no column.
- **Fix:** `apply_deferred`, which builds every mark join, appends a constant column to such an input.
- **Cost:** None.
- **Tests:** `tests/analytics/regressions/test_subquery_without_from_panics.py`.
