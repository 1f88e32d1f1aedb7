# The 257th holder of another node's table locks was not registered

- **Found by** a model that tested the system under stress.
- **Symptom.** Beside 256 transactions of other nodes with table locks, deadlocks were not detected, and a paused node's locks were never released.
- **Cause.** The registry had 256 entries, and a session that found none free continued without one.
- **Fix.** It has one entry for each backend, indexed by process number.
- **Cost.** 32 bytes of shared memory for each backend.
- **Test.** `tests/ddl/regressions/test_many_table_locks_hide_deadlock.py`.
