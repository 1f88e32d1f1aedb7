# lookahead_repeats_skip_locked_row

- **Found by:** A model that tested transactions.
- **Symptom:** An UPDATE with a correlated `LIMIT 1 FOR UPDATE SKIP LOCKED` subquery gave three workers the same job.
- **Cause:** The input ran ahead of the changes, but a locking query omits the rows that its own command has changed.
- **Fix:** See [lookahead_runs_skip_locked_query_early](lookahead_runs_skip_locked_query_early.md).
- **Cost:** Such a statement changes its rows one by one.
- **Tests:** `tests/transactions/regressions/test_lookahead_repeats_skip_locked_row.py`.
