# Calls of a window with a subquery in its keys saw peers in different orders

Found by a model that tested the fixes of the query server.

**Symptom.** `row_number()` differed from a running `count(*)` of the same window in nearly every row.

**Cause.** Each call bound the subquery again, under new column names, so the windows were not equal.

**Fix.** Windows whose clauses have the same text reuse the first binding.

**Cost.** None.

**Test.** `tests/analytics/regressions/test_window_with_subquery_key.py`, which fails on a0916a8.
