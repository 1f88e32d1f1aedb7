# busy_pipeline_is_refused_forever

- **Found by:** A model that tested the fixes of the gateway.
- **Symptom:** After one timeout in a queue, a connection that never paused for 10 ms got 40001 for every statement.
- **Cause:** Only a pause of the input ended the refusal.
- **Fix:** The refusal ends after 1 s if no refused batch can have changed the session, judged by its text. Otherwise the session ends. Resuming in every case was rejected: the last refused batch could be a SET ROLE, with its dependent statement next.
- **Cost:** Such a pipeline loses 1 s of statements, or its connection if one of them names a function or is no query or change of rows.
- **Tests:** `tests/regressions/test_busy_pipeline_is_refused_forever.py`, `tests/test_refused_batches.py`.
