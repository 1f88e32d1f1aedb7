# cancel_lost_before_statement

- **Found by:** A model that tested the gateway.
- **Symptom:** Without a log majority, a canceled DELETE committed.
- **Cause:** The backend waited for the catalog lease while PostgreSQL was idle, which discards SIGINT and runs no timer.
- **Fix:** A cancel request also sets a flag in the mailbox, and a dispatch has the time of its arrival. The first statement that is no BEGIN or SET checks both.
- **Cost:** One load for each batch.
- **Tests:** `tests/sessions/regressions/test_cancel_lost_before_statement.py`.
