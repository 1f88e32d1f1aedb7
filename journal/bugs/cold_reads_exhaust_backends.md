# cold_reads_exhaust_backends

- **Found by:** A model that tested the system under stress.
- **Symptom:** In an outage of the object store, refunds of old orders occupy every backend, so inserts of new orders time out (57014 after 10 s, or 40001 after 30 s) instead of continuing.
- **Cause:** Every read retries for its whole timeout (`crates/columnar/src/bucket.rs`), also after minutes of refused connections. `crates/compute/src/blocked_backends.rs` bounds only the waiters of row locks, and the pool serves its queue in order of arrival.
- **Fix:** `OutageLimit` in the gateway and in each page server. Once a cold read has failed after waiting, only a share of `max_backends` keep waiting, and the others fail after 50 ms. The gateway's waiters count against the budget of row lock waits.
- **Failed:** A limit in the gateway alone, since the page servers make the cold reads of an UPDATE.
- **Cost:** Until the first read has failed, after 6 to 8 s, cold reads can still take every backend. Excess reads that would have outlasted the outage now fail.
- **Not tried:** The same limit for statements on a shard without replicas.
- **Tests:** `tests/sessions/regressions/test_cold_reads_exhaust_backends.py`.
