# A CROSS JOIN failed if its left input exceeded memory

Found by a model that tested the query server.

**Symptom.** A CROSS JOIN of 5 million rows with 2 failed under a budget of 256 MiB, and succeeded with its inputs exchanged.

**Cause.** DataFusion's cross join holds its left input in memory.

**Fix.** The attempt that spills uses a nested loop join without a condition, which reads its left input in parts.

**Cost.** None for a statement that fits in memory.

**Test.** `tests/analytics/regressions/test_cross_join_does_not_spill.py`, which fails on a0916a8.
