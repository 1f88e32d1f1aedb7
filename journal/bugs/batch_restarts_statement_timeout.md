# batch_restarts_statement_timeout

- **Found by:** Taken from the project's known issues.
- **Symptom:** The first of two statements in a batch took 4.8 s under a timeout of 3 s.
- **Cause:** A second attempt started the timeout of each statement again.
- **Fix:** Under `statement_timeout`, a batch of several statements runs once, without speculation. Charging each statement its earlier attempts was rejected: a conflict in the second would cancel a first one that had ended in time.
- **Cost:** Each statement of such a batch waits for storage, and it waits for a hot row as a transaction block does. Not measured.
- **Test:** `tests/sessions/regressions/test_batch_restarts_statement_timeout.py`.
