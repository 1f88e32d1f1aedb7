# short_retry_timeout_never_expires

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested the core.
- **Symptom:** With `retry_timeout_ms = 2000`, a scan whose page servers are silent is retried without end (57014 after a 40 s `statement_timeout`) instead of failing with 58000 after 2 s.
- **Cause:** `Router::call_shards` (`crates/client/src/cluster/router.rs`) restarts its timer whenever one attempt has lasted longer than `retry_timeout`, because it takes that for a lock wait. An attempt on a silent server lasts until a probe closes the connection, which takes `PROBE_TIMEOUT`, 3 s. So every attempt restarts the timer. This is from reading the code, and unconfirmed.
- **Proposed fix:** Restart the timer only after an attempt during which the server answered probes. Otherwise count from its last successful probe, and end a pending attempt at that deadline.
- **Tests:** `tests/pageserver/regressions/test_short_retry_timeout_never_expires.py`, marked as an expected failure.
