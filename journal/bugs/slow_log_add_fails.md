# `waterline log add` failed if the copy took over 30 s

- **Found by** a model that read the fixes of the log.
- **Symptom:** "is copying the log; repeat the command", after `retry_timeout_ms`.
- **Cause:** a node becomes a member only after it has copied the log, and the command waited for that as for any request.
- **Fix:** it repeats the request until the node's position has not advanced for 30 s.
- **Cost:** none.
- **Test:** `tests/log/regressions/test_slow_log_add_fails.py`.
