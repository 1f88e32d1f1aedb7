# large_plans

- **Found by:** A model that [reviewed the query server's joins](../decisions/review-of-query-joins-and-caches.md#open-one-key-that-exceeds-memory).
- **Symptom:** A join fails for lack of memory if the rows of one key on its build side exceed the budget.
- **Cause:** A bucket that does not fit is joined by merging, and DataFusion's merge join reads all spilled rows of a key back.
- **Open:** Neither of these was built. Swapping the sides of such a bucket helps only if the other side fits. Joining it in blocks of the build side covers every case, but replaces the merge join, and needs a second pass for the unmatched rows of the probe side.
- **Tests:** `test_join_spills_the_rows_of_one_key` in `tests/analytics/test_large_plans.py`, expected to fail.
