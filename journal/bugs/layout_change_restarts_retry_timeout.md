# A failover restarted the retry timeout

Found by a model that tested the fixes of lock waits, sequences and the gateway.

**Symptom.** With all page servers paused, a query failed after 65 s instead of 35.

**Cause.** The fix of `lock_wait_fails_in_rolling_restart` took an attempt at a silent server for an interrupted lock wait.

**Fix.** Only the failure at a server that answers its probes restarts the timeout.

**Cost.** None.

**Test.** `tests/pageserver/regressions/test_layout_change_restarts_retry_timeout.py`, which fails on 6918c25.
