# short_retry_timeout_never_expires

- **Found by:** A model that tested the core.
- **Symptom:** With `retry_timeout_ms = 2000`, a scan whose page servers are silent is retried without end (57014 after a 40 s `statement_timeout`) instead of failing with 58000 after 2 s.
- **Cause:** `Router::call_shards` (`crates/client/src/cluster/router.rs`) restarts its timer whenever one attempt has lasted longer than `retry_timeout`, because it takes that for a lock wait. An attempt on a silent server lasts until a probe closes the connection, which takes `PROBE_TIMEOUT`, 3 s. So every attempt restarts the timer.
- **Fix:** The time for which the server has answered no probe does not count as a lock wait. Nor does an attempt of under 3 s without a move, since a server defers a request for 2 s before it fails it.
- **Cost:** None. An attempt on a silent server still lasts until its probe times out, so the error comes up to 6 s after `retry_timeout_ms`.
- **Tests:** `tests/pageserver/regressions/test_short_retry_timeout_never_expires.py`.
