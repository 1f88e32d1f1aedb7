# A sort above a join was omitted

Found by a model that tested analytics.

**Symptom.** ORDER BY above a join of ordered inputs returned the rows in the order of the join, so LIMIT kept other rows and ranks were wrong.

**Cause.** DataFusion declares a join's output ordered by the streamed side's keys and then by the other side's. That holds only for
unique streamed keys.

**Fix.** No operator sees a derived order. `requirements.rs` adds every sort and exchange that an operator needs. See [the rules](../decisions/query-rules.md).

**Cost.** Sorts and exchanges that a true derivation had saved now run. Not measured by itself.

**Test.** `tests/analytics/regressions/test_order_after_join_of_ordered_inputs.py`, which fails on a0916a8.
