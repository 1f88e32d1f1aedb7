# raised_error_fails_pipeline

- **Found by:** A model that reviewed the fixes of the gateway.
- **Symptom:** After `RAISE SQLSTATE '58000'`, the rest of the pipeline got 40001.
- **Cause:** The backend recognized a failure of storage by its SQLSTATE alone.
- **Fix:** An error that RAISE has created starts no refusal. One that a handler raises again keeps its origin.
- **Cost:** None.
- **Test:** `tests/sessions/regressions/test_raised_error_fails_pipeline.py`.
