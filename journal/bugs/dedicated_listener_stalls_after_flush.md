# dedicated_listener_stalls_after_flush

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested clients and connectors.
- **Symptom:** With `backend_pool_size = 0`, a listener that sends a Flush after ReadyForQuery gets no notification until its next statement; PostgreSQL delivers at once.
- **Cause:** `Relay::forward_input` in `crates/compute/src/frontend/relay.rs` clears `is_idle` at any input, and only a ReadyForQuery sets it again. `forward_output` waits for the listener's queue only while `is_idle` is set. This is from reading the code, and was confirmed by omitting the Flush.
- **Proposed fix:** Input that PostgreSQL does not answer must leave a session idle. Follow the message boundaries of the input, as `BatchSplitter` does for `Boundary::Ignored`.
- **Tests:** `tests/sessions/regressions/test_dedicated_listener_stalls_after_flush.py`, marked as an expected failure.
