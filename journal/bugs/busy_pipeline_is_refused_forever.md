# busy_pipeline_is_refused_forever

- **Found by:** A model that tested the fixes of the gateway.
- **Symptom:** After one timeout in a queue, a connection that never paused for 10 ms got 40001 for every statement.
- **Cause:** Only a pause of the input ended the refusal.
- **Fix:** `statement_timeout` does not fail such a pipeline in a queue. After any other refusal its session ends within 1 s. Resuming in every case was rejected: the last refused batch could be a SET ROLE, with its dependent statement next. Resuming if the refused text named no function was tried, and caused `pipeline_resumes_behind_hidden_setting`.
- **Cost:** See `bugs/busy_pipeline_loses_connection.md`.
- **Tests:** `tests/sessions/regressions/test_busy_pipeline_is_refused_forever.py`, `tests/sessions/test_refused_batches.py`.
