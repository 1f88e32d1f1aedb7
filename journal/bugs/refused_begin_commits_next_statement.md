# refused_begin_commits_next_statement

- **Found by:** A model that tested the gateway.
- **Symptom:** A queued BEGIN timed out, and the statement behind it committed although the client rolled back.
- **Cause:** The gateway failed any waiting batch and reported an idle session, also for a BEGIN.
- **Fix:** The gateway recognizes BEGIN. A lone one succeeds without a backend, and a batch that starts with one leaves a failed block. The batches pipelined behind a refused one are refused too. Failing the block for a lone BEGIN was rejected: drivers do not roll back after a BEGIN that failed.
- **Cost:** An error in a queue reaches the client 10 ms later. Independent statements behind it get 40001.
- **Tests:** `tests/sessions/regressions/test_refused_begin_commits_next_statement.py`, `tests/sessions/test_refused_batches.py`.
