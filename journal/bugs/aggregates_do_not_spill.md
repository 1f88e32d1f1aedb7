# Percentiles, distinct counts and sorts with a limit did not spill

Found by a model that tested analytics.

**Symptom.** A median of 12 million rows, two distinct counts of 40 million, and a sort with a large LIMIT failed for lack of memory.

**Cause.** A percentile needed a count over its whole partition, whose rows wait in memory. DataFusion's set of distinct values and its
sort with a limit cannot spill. `SingleDistinctToGroupBy` was thought to help, and never matched, because the binder names every aggregate.

**Fix.** The rerun after an exhausted budget binds the statement again, with sorts in place of all three. A distinct count compares each
sorted key with the previous one. A percentile gets its total from a running count and a second sort in reverse.

**Cost.** None for a statement that fits in memory. On a busy machine the median took 19 s and the distinct counts 66 s, with the failed first attempt.

**Test.** `tests/analytics/regressions/test_aggregates_do_not_spill.py`, which fails on a0916a8.
