# statement_outlasts_log_timeout

- **Found by:** A model that tested client histories.
- **Symptom:** Without a log majority, statements failed after 52 to 82 s instead of 30. In the first 5 s, `statement_timeout` was late.
- **Cause:** At most four requests for a read position are open, and a waiter's time before its request did not count. The wait for the catalog lease held interrupts off.
- **Fix:** Each waiter has its own deadline, 2 s after `retry_timeout_ms`. The wait for the lease ends at a cancel request or the statement's timeout.
- **Cost:** One timer for each read position. Not measured.
- **Tests:** `tests/transactions/regressions/test_statement_outlasts_log_timeout.py`.
