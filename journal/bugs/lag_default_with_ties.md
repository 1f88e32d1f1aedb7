# `lag` with a default returned NULL

Found by a model that investigated suspected bugs.

**Symptom.** With ties in the order and a second window, `lag(quantity, 1, 0)` was NULL in one row of each partition.

**Cause.** The value and the test for the partition's edge are two calls, and another window's sort lay between them.

**Fix.** That of [moving_average_with_ties](moving_average_with_ties.md). The order of the generated names no longer matters.

**Cost.** None beyond that fix.

**Test.** `tests/analytics/regressions/test_lag_default_with_ties.py`, which fails on a0916a8.
