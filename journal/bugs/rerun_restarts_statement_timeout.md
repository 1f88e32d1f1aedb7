# rerun_restarts_statement_timeout

- **Found by:** A model that investigated suspected bugs.
- **Symptom:** A statement with a timeout of 3 s ended after 4.8 s.
- **Cause:** Each attempt, and the validation, started a whole timer.
- **Fix:** The backend shortens its timer by the time since the batch's arrival, and the validation has the same deadline. A batch of several statements still starts again with each attempt, because each of them has its own timeout.
- **Cost:** The time in queues now counts against `statement_timeout`.
- **Tests:** `tests/sessions/regressions/test_rerun_restarts_statement_timeout.py`.
