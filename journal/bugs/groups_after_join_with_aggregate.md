# Grouping and sort keys were dropped above a join with a grouped subquery

Found by a model that tested analytics.

**Symptom.** A cohort report had 10 groups instead of 30, each with three times the revenue. DISTINCT and ORDER BY lost keys too.

**Cause.** DataFusion carries a functional dependency through a second aggregation with all columns as its targets, although a join
has multiplied the key. Two rules removed the keys that it seemed to determine.

**Fix.** No rule sees a functional dependency. `EliminateDuplicatedExpr` is off, and `HideFunctionalDependencies` clears them below each
aggregation just before `OptimizeProjections`. Clearing them in the binder would not last, since a rebuilt node derives them again. See [the rules](../decisions/query-rules.md).

**Cost.** Keys that really are redundant are now grouped and sorted. Not measured by itself.

**Test.** `tests/analytics/regressions/test_groups_after_join_with_aggregate.py`, which fails on a0916a8.
