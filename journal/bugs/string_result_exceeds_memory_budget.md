# Text that a statement builds exceeds memory_budget

Found by a model that tested limits, as part of `reads_exceed_memory_budget`. Open.

**Symptom.** With a budget of 512 MiB, a grouped `string_agg` of 900 MB reaches 2,589 MiB before it is refused. `repeat` reaches 557.

**Cause.** A function may build 512 MiB for one batch, whatever the budget. Smaller batches do not help `string_agg`, whose partial results are single
large values that DataFusion copies before it counts them.

**Considered, not built.** A function could request a restart with smaller batches, but narrow input batches are not split, so it would get the same rows again.
A limit on one group of `string_agg` would refuse results that fit now.

**Test.** `tests/analytics/regressions/test_string_result_exceeds_memory_budget.py`.
