# An offloaded result exceeded temp_file_limit

- **Found by** a model that tested reports.
- **Symptom:** an export that PostgreSQL streams failed with 53400 if the planner underestimated its rows.
- **Cause:** the backend stores the whole remote result before it returns a row.
- **Fix:** that error discards the stored rows, cancels the remote statement and starts the local plan.
- **Cost:** the rows up to the limit are fetched in vain.
- **Tests:** `tests/analytics/regressions/test_offloaded_result_exceeds_temp_file_limit.py`.
