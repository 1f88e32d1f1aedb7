# A lock wait failed in a rolling restart

Found by a model that tested the core under faults and overload.

**Symptom.** A statement that waited for a row got 58000 after three other page servers had restarted.

**Cause.** Each move of a shard closes the connection to its old owner. The waits between those failures counted as one outage.

**Fix.** An attempt that lasted over a second and ended with a move of shards restarts the timeout.

**Cost.** None, since the fix of `layout_change_restarts_retry_timeout`.

**Test.** `tests/transactions/regressions/test_lock_wait_fails_in_rolling_restart.py`, which fails on a0916a8.
