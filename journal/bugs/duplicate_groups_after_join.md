# DISTINCT above a join returned each group many times

Found by a model that investigated suspected bugs.

**Symptom.** 9,203 rows instead of 250.

**Cause.** The false order of [order_after_join_of_ordered_inputs](order_after_join_of_ordered_inputs.md). The aggregation emitted a
group at each change of key.

**Fix.** The same: an aggregation sees no order but that of a sort that was added for it.

**Cost.** An aggregation of sorted rows uses a hash table. Not measured by itself.

**Test.** `tests/analytics/regressions/test_duplicate_groups_after_join.py`, which fails on a0916a8.
