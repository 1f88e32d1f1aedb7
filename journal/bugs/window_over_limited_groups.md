# A window saw only the groups that LIMIT keeps

Found by a model that tested analytics.

**Symptom.** `count(*) OVER ()` above GROUP BY, with ORDER BY and LIMIT 3, gave 3 instead of 1,000.

**Cause.** `TopKAggregation` passes a limit through window operators. All of DataFusion's physical rules were on.

**Fix.** The physical rules are an explicit list of two. See [the rules](../decisions/query-rules.md).

**Cost.** A query for the top groups computes all groups. Not measured by itself.

**Test.** `tests/analytics/regressions/test_window_over_limited_groups.py`, which fails on a0916a8.
