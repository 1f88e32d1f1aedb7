# logged_commit_reports_cancel

- **Found by:** A model that followed the leads of [`close_reaches_statement_timeout`](close_reaches_statement_timeout.md).
- **Symptom:** With `log_min_duration_statement`, a COMMIT that got a cancel request while it waited for the log returned its command tag and then 57014. It had committed. A commit that the gateway completes was not affected.
- **Cause:** The request stays pending through the commit, and PostgreSQL checks for interrupts after it has logged the duration.
- **Fix:** A log hook holds cancel requests from that report, or that of `log_statement_stats`, to the end of the message. It then discards them, as PostgreSQL would when it reads the next one. A timeout that has expired since the last check is now raised before the commit. That case was read in the code, and has no test.
- **Failed:** The first fix only discarded the request in the hook, so one that arrived during the write of the line was still raised: 7 errors in about 16,000 transactions under cancel requests and timeouts. Stock PostgreSQL 18 has that error too: with the report blocked on the client's socket, it sent COMMIT and then 57014.
- **Seen in the test:** A signal once reached the test's next statement. See [`cancel_closes_before_signal`](cancel_closes_before_signal.md).
- **Not a bug:** With a `statement_timeout` of 1 to 30 ms, about 1 of 3,000 timeouts had the text "due to user request". Stock PostgreSQL does the same: it restarts an expired timer between two checks for interrupts, which clears the indicator. The SQLSTATE is right, and none of those statements had committed.
- **Cost:** Two function calls for each commit, counted, and a callback for each logged duration.
- **Test:** `tests/sessions/regressions/test_logged_commit_reports_cancel.py`.
