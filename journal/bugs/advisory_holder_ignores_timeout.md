# advisory_holder_ignores_timeout

- **Found by:** A model that worked on earlier fixes.
- **Symptom:** Just after the log lost its majority, `SELECT 1` with `statement_timeout = 1s` took 30 s and got 40001, if its session held an advisory lock.
- **Cause:** The implicit commit asks the log whether the locks are still held. PostgreSQL stops the statement's timer before that commit.
- **Fix:** The check starts the timer again, unless the transaction has writes or ends with COMMIT. Those commits have no timeout, as in PostgreSQL.
- **Cost:** The check gets a whole timeout, so such a statement can take up to twice that.
- **Test:** `tests/transactions/regressions/test_advisory_holder_ignores_timeout.py`.
