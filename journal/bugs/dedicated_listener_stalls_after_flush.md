# dedicated_listener_stalls_after_flush

- **Found by:** A model that tested clients and connectors.
- **Symptom:** With `backend_pool_size = 0`, a listener that sends a Flush after ReadyForQuery gets no notification until its next statement; PostgreSQL delivers at once.
- **Cause:** `Relay::forward_input` in `crates/compute/src/frontend/relay.rs` clears `is_idle` at any input, and only a ReadyForQuery sets it again. `forward_output` waits for the listener's queue only while `is_idle` is set. This is from reading the code, and was confirmed by omitting the Flush.
- **Fix:** The relay follows the message boundaries of the input too. Flush and the messages of COPY leave the session idle.
- **Cost:** One step for each message of a dedicated session.
- **Tests:** `tests/sessions/regressions/test_dedicated_listener_stalls_after_flush.py`.
