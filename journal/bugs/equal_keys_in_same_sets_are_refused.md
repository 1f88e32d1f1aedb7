# equal_keys_in_same_sets_are_refused

- **Found by:** A model that tested the fixes of the query server.
- **Symptom:** The query server refused `GROUP BY area, site, ROLLUP (id)` for two equal output columns, which it had answered correctly.
- **Cause:** The first fix of [rollup_merges_repeated_column](rollup_merges_repeated_column.md) refused every key with two targets, without examining the sets.
- **Fix:** It refuses only a set that has one of them without the other.
- **Cost:** None.
- **Tests:** `tests/analytics/regressions/test_equal_keys_in_same_sets_are_refused.py`.
