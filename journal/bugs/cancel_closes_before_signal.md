# cancel_closes_before_signal

- **Found by:** A model that fixed [`logged_commit_reports_cancel`](logged_commit_reports_cancel.md).
- **Symptom:** A client with a dedicated backend waits for its cancel request's connection to close, as libpq does. Its next statement then fails with 57014.
- **Cause:** The gateway closed that connection once it had notified the session's task, which forwarded the request to PostgreSQL concurrently with the client's input. PostgreSQL closes the connection after it has sent the signal.
- **Fix:** The request's own task forwards it to PostgreSQL, and closes the connection after PostgreSQL has closed its own.
- **Limits:** A pooled session is unchanged: it takes its pending signals before it reads the next batch. By reading, within a batch that is streamed after a Flush, it can forward new input before it takes a signal, if its task has not run since the request.
- **Cost:** A cancel request for a dedicated backend lasts one more local connection.
- **Test:** `tests/sessions/regressions/test_cancel_closes_before_signal.py`.
