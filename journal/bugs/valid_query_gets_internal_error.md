# The query server rejected its own plan

Found by a model that tested analytics.

**Symptom.** A merge join with a constant key, and DISTINCT ON above windows over one row, failed with INTERNAL.

**Cause.** `EnsureRequirements` removed or moved a sort by one derivation, which the final check of the plan could not repeat.

**Fix.** That rule is replaced by one whose sorts lie directly below their consumers. See [the rules](../decisions/query-rules.md).

**Cost.** As for [order_after_join_of_ordered_inputs](order_after_join_of_ordered_inputs.md).

**Test.** `tests/analytics/regressions/test_valid_query_gets_internal_error.py`, which fails on a0916a8.
