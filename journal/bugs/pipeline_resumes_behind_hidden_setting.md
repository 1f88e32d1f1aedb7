# pipeline_resumes_behind_hidden_setting

- **Found by:** Taken from the project's known issues.
- **Symptom:** A query whose view calls `set_config` timed out in a queue. After 1 s the rest of its pipeline ran under the old value.
- **Cause:** The gateway resumed a refused pipeline if the text of the refused statements named no function.
- **Fix:** No refusal ends without a pause of the input, and the analysis of the text is deleted. So that a busy pipeline survives, `statement_timeout` no longer fails it in a queue: see `bugs/busy_pipeline_loses_connection.md`. The timer of 1 s now decides only when the session ends. A pause does not count within 500 ms after each 32 kB of refused input, because TCP pauses for a round trip after a full window. A statement that the client sends after a pause, once the error has left, still runs: the protocol does not show whether the client has read the error.
- **Cost:** A pipeline of plain statements that never pauses now loses its connection too, after `max_queue_wait_ms`, a cancel request in a queue, or an outage of storage. The errors of a large pipeline arrive 500 ms later.
- **Test:** `tests/sessions/regressions/test_pipeline_resumes_behind_hidden_setting.py`.
