# idle_session_stays_in_stream

- **Found by:** A model that tested clients and connectors.
- **Symptom:** After psycopg's `executemany`, an idle listener gets no notification until its next statement and keeps a backend; `max_backends` such idle connections make `SELECT 1` of others time out. The trigger is a Flush that directly follows a streamed batch's last Sync.
- **Cause:** `flush_output` in `crates/postgres/src/session/pool/mod.rs` calls `try_end_stream` only at a ReadyForQuery, and that fails while any input is unread (`count_unread_bytes`, `Relay::is_drained`). If the unread input causes no further ReadyForQuery, nothing tries again. The gateway stays in `execute_batch`, where it neither delivers notifications nor registers an idle backend, so waiters get no 53300 either. This is from reading the code, and was confirmed by omitting the Flush.
- **Fix:** The backend also tries to end the stream at a Flush that follows ReadyForQuery. The data after a failed COPY had the same effect, so the gateway sends a Flush after it.
- **Cost:** One more exchange with the gateway for such a Flush.
- **Tests:** `tests/sessions/regressions/test_idle_session_stays_in_stream.py`.
