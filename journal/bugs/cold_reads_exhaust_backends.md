# cold_reads_exhaust_backends

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested the system under stress.
- **Symptom:** In an outage of the object store, refunds of old orders occupy every backend, so inserts of new orders time out (57014 after 10 s, or 40001 after 30 s) instead of continuing.
- **Cause:** Every read retries for its whole timeout (`crates/columnar/src/bucket.rs`), also after minutes of refused connections. `crates/compute/src/blocked_backends.rs` bounds only the waiters of row locks, and the pool serves its queue in order of arrival. This is from reading the code, and unconfirmed.
- **Proposed fix:** Statements that wait for an unavailable role must not take all backends. Once the store is known to be down, fail cold reads at once, apart from a few probes; or count them in the budget of blocked backends.
- **Tests:** `tests/sessions/regressions/test_cold_reads_exhaust_backends.py`, marked as an expected failure.
