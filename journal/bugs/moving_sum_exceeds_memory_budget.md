# A moving sum exceeded the memory budget

- **Found by** a model that tested reports.
- **Symptom:** a moving `sum` of unconstrained numerics over 400,000 rows took a query server with a budget of 512 MiB to 1.8 GiB.
- **Cause:** the frame held one Arrow array for each row, each with a string buffer of kilobytes, and reserved none of them.
- **Fix:** the frame copies every 64 arrays into one, and reserves that in the memory pool. A frame that does not fit fails, and an offloaded statement then
  runs locally.
- **Cost:** one more copy of each value. DataFusion still computes a partition with an unbounded end without yielding, so a cancellation waits for it.
- **Ten times the input:** with 4 million rows and an unbounded end, the query server peaked at 317 MiB of 512, and the statement ran locally. With `RANGE 1999999 PRECEDING` it reached 479 MiB, and was stopped after eight minutes. See [wide_frame_recomputes_arguments](wide_frame_recomputes_arguments.md).
- **Tests:** `tests/analytics/regressions/test_moving_sum_exceeds_memory_budget.py`.
