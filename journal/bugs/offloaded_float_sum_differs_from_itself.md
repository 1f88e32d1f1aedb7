# offloaded_float_sum_differs_from_itself

- **Status:** Fixed.
- **Found by:** A model that [reviewed the reports](../decisions/review-of-reports.md).
- **Mechanism:** The offload allowlist.
- **Symptom:** With a view that sums floats, `WHERE total = (SELECT max(total) FROM totals)` returned no row in 2 of 6 runs. A self-join on the sums of 5 groups returned 1 to 5 rows.
- **Cause:** The query server computes each reference by itself, and adds the rows in any order. A serial local plan rounds both alike.
- **Fix:** A statement with float sums in several of its queries stays local, with all its subqueries. A `WITH` query that is computed once counts once.
- **Tests:** `test_float_sum_equals_itself` in `tests/analytics/test_bi_queries.py`.
