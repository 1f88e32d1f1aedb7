# Text that a statement builds exceeds memory_budget

Found by a model that tested limits, as part of `reads_exceed_memory_budget`.

**Symptom.** With a budget of 512 MiB, a grouped `string_agg` of 900 MB reaches 2,589 MiB before it is refused. `repeat` reaches 557.

**Cause.** A function may build 512 MiB for one batch, whatever the budget. Smaller batches do not help `string_agg`, whose partial results are single
large values that DataFusion copies before it counts them.

**Fix.** All running function calls share a quarter of the budget. A statement that exceeds it restarts with smaller batches, to which scans are now cut.
One result of `string_agg` is limited to 1/64 of the budget, which refuses some results that fitted. A limit of 1/16 still took 1,066 MiB, probably because the exchange
gathers eight partial results for each partition. `string_agg` lost DataFusion's vectorized accumulator; that cost was not measured.

**Test.** `tests/analytics/regressions/test_string_result_exceeds_memory_budget.py`.
