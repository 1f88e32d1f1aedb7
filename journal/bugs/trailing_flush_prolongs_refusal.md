# trailing_flush_prolongs_refusal

- **Found by:** A model that worked on the fixes of refused statements.
- **Symptom:** With `backend_pool_size = 0`, after an outage had failed psycopg's `executemany`, the session's next statement got 40001, or FATAL 40001 after a second.
- **Cause:** The backend looks for a pause of its input only before a ReadyForQuery. A Flush behind the Sync counted as input, and led to no further ReadyForQuery. So did the data of a failed COPY.
- **Fix:** The wait for the pause discards those messages.
- **Cost:** The ReadyForQuery of such a COPY waits until the client stops sending. Its error does not.
- **Test:** `tests/sessions/regressions/test_trailing_flush_prolongs_refusal.py`.
