# Offloaded calls of one window saw peers in different orders

- **Found by** a model that tested reports.
- **Symptom:** if a window's key had a subquery, `row_number()` differed from the running `count(*)` of the same window.
- **Cause:** each call got its own copy of the subquery with new aliases, so the query server sorted for each separately.
- **Fix:** a key with a subquery is not sent; see [the grouping key](subquery_grouping_key_is_recomputed.md).
- **Cost:** such statements run locally.
- **Tests:** `tests/analytics/regressions/test_offloaded_window_key_splits_peers.py`.
