# The override missed a fold that reached the bucket after its check

- **Found by** a model that tested the fixes of storage and deployment.
- **Symptom:** DuckDB and the query server returned 97 duplicates of a unique key.
- **Cause:** the takeover loaded the head again, and committed its fence on a manifest that had not been compared with the log.
- **Fix:** the first takeover of a timeline commits nothing above the checked watermark. Its next attempt compares the new head.
- **Cost:** none.
- **Tests:** `tests/log/regressions/test_override_misses_late_fold.py`.
