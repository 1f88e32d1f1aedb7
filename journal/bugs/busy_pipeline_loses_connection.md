# busy_pipeline_loses_connection

- **Found by:** Taken from the project's known issues.
- **Symptom:** A pipeline that never paused lost its connection after one `statement_timeout` in a queue.
- **Cause:** The gateway failed the first statement before it knew that it could not find the pipeline's end.
- **Fix, in part:** The gateway reads ahead while a batch waits. `statement_timeout` fails it only if the input pauses within 1 MB. Otherwise the pipeline stays in the queue, and the statement gets its whole timeout when it starts, as in PostgreSQL.
- **Fix for stalls:** The second was measured by the clock, so a stall of the gateway between two refused batches ended a short pipeline too. Each such interval now counts for at most 100 ms. This is from reading, and has no test.
- **Still open:** The connection ends after `max_queue_wait_ms`, a cancel request in a queue, a failed lease check or 58000. Once a statement has failed, each later one of such a pipeline has arrived before the previous error has left. Refusing them forever was `busy_pipeline_is_refused_forever`, and resuming was `pipeline_resumes_behind_hidden_setting`. The remaining option, never to fail, would hang the clients of a node that is cut off, and a large pipeline whose own thread holds every backend.
- **Cost:** Such a pipeline can wait for `max_queue_wait_ms` under a shorter `statement_timeout`, with up to 1 MB of input in the gateway.
- **Test:** `tests/sessions/regressions/test_busy_pipeline_loses_connection.py`.
