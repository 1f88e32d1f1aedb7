# An offloaded CREATE TABLE AS failed if its local plan was parallel

- **Found by** running the fourth report as a dbt model.
- **Symptom:** `cannot start commands during a parallel operation`, for a query with a `LIMIT` or another constant that PostgreSQL computes.
- **Cause:** the executor enters parallel mode for the local plan. Constants are evaluated in a subtransaction, whose start advances the command counter if the
  statement writes.
- **Fix:** the custom scan leaves parallel mode for its request.
- **Cost:** a statement inside another's parallel mode stays local.
- **Tests:** `tests/analytics/regressions/test_offloaded_parallel_create_table_as_fails.py`.
