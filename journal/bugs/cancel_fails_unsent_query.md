# cancel_fails_unsent_query

- **Found by:** A model that worked on earlier fixes.
- **Symptom:** A cancel request during the upload of a 2 MB query fails it with 57014. PostgreSQL ignores the request and runs the query.
- **Cause:** The gateway keeps a request for a batch that has begun, because the batch may be complete in the socket and only wait for a backend or the catalog lease.
- **Open:** No option was built. Discarding the request when the backend reads, or when the socket is empty in the middle of a message, would also discard it while the gateway drains a query that flow control had stopped. That canceled statement would then commit, which is worse than canceling one that the client asked to cancel. Discarding it only after a long pause of the client would pass the test, but not cover a steady upload or a query in a queue.
- **Test:** `tests/sessions/regressions/test_cancel_fails_unsent_query.py`.
