# Offloaded calls of one window saw peers in different orders

- **Found by** a model that tested reports.
- **Symptom:** if a window's key had a subquery, `row_number()` differed from the running `count(*)` of the same window.
- **Cause:** each call got its own copy of the subquery with new aliases, so the query server sorted for each separately.
- **Fix:** all copies of a subquery have one text. The first fix kept every key with a subquery local, where the test's report took 167 s on a busy machine.
- **Cost:** a key whose subquery can depend on the order of rows [stays local](subquery_grouping_key_is_recomputed.md).
- **Tests:** `tests/analytics/regressions/test_offloaded_window_key_splits_peers.py`.
