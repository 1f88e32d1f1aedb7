# wide_frame_recomputes_arguments

- **Found by:** A model that ran [moving_sum_exceeds_memory_budget](moving_sum_exceeds_memory_budget.md) at ten times its size.
- **Symptom:** `sum(amount / 1.2) OVER (ORDER BY id RANGE 1999999 PRECEDING)` over 4 million rows did not finish in eight minutes on a query server. PostgreSQL's executor takes 11 s on a temporary table with a `work_mem` of 2 GB. With the default it spills the frame, and was canceled after about five minutes.
- **Cause:** For each input batch, DataFusion's streaming window operator evaluates the arguments of all rows that the frame still needs.
- **Fix:** Every argument that refers to a column is computed in a projection below the operator. The statement then took 96 s and 413 MiB, once, on a machine with five runnable threads for each core.
- **Cost:** The sort below the window carries the arguments' values. The operator still copies the frame for each batch, which is quadratic with a much smaller factor.
- **Tests:** `tests/analytics/regressions/test_wide_frame_recomputes_arguments.py`.
