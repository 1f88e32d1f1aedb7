# Calls with one window saw peers in different orders

Found by a model that tested analytics.

**Symptom.** A moving average of a column that is always 10 gave 2.5 to 60, if the query had a second window.

**Cause.** `avg` is a sum and a count. Each call had its own operator, in the order of the generated names, so the sort of another
window could lie between them.

**Fix.** All calls with the same PARTITION BY and ORDER BY share one operator (`sql/window_calls.rs`). A RANGE offset needs its key in
another type, and the other calls then sort by that key too. Calls whose RANGE offsets need different keys, such as `1` and `0.5` on an
integer, still get an operator each. Their aggregates do not depend on the order of peers, and their `first_value` may name different peers.

**Cost.** Fewer operators. If one call needs the whole partition in memory, the calls beside it wait for it too.

**Test.** `tests/analytics/regressions/test_moving_average_with_ties.py`, which fails on a0916a8.
