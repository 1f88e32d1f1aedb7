# logged_commit_reports_cancel

- **Found by:** A model that followed the leads of [`close_reaches_statement_timeout`](close_reaches_statement_timeout.md).
- **Symptom:** With `log_min_duration_statement`, a COMMIT that got a cancel request while it waited for the log returned its command tag and then 57014. It had committed. A commit that the gateway completes was not affected.
- **Cause:** The request stays pending through the commit, and PostgreSQL checks for interrupts after it has logged the duration.
- **Fix:** A log hook discards the request at that report and at that of `log_statement_stats`, as PostgreSQL would when it reads the next message. A timeout that has expired since the last check is now raised before the commit. That case was read in the code, and has no test.
- **Limits:** As in PostgreSQL, a request that arrives during the write of that log line is still raised. A later test saw 7 such errors in about 16,000 transactions under cancel requests and timeouts, all with that logging. The regression test orders its steps by two sleeps, so it can pass without the race.
- **Not a bug:** With a `statement_timeout` of 1 to 30 ms, about 1 of 3,000 timeouts had the text "due to user request". Stock PostgreSQL does the same: it restarts an expired timer between two checks for interrupts, which clears the indicator. The SQLSTATE is right, and none of those statements had committed.
- **Cost:** Two function calls for each commit, counted.
- **Test:** `tests/sessions/regressions/test_logged_commit_reports_cancel.py`.
