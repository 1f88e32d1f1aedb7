# stable_function_searches_by_later_key

- **Found by:** A model that tested the fixes of snapshots.
- **Symptom:** A stable function in a READ COMMITTED statement returned NULL or another row's value if its table got a new primary key after the snapshot. A regression of 89b3ce70.
- **Cause:** The nested query got the earlier storage, and its plan searched that storage by the current key.
- **Fix:** `relation::can_search_by_row_key` gives a nested query the earlier storage only if the current primary key keyed it. Hiding the index in the planner is not enough, because functions keep their plans.
- **Cost:** 40001 for such a query, as in 39505730.
- **Tests:** `tests/transactions/regressions/test_stable_function_searches_by_later_key.py`.
