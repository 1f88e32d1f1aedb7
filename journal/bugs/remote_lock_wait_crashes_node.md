# An interrupted lock wait crashed the other node

- **Found by** a model that tested the fixes of DDL across nodes.
- **Symptom.** Canceling or terminating DDL that waited on another node aborted PostgreSQL there. The fix of `overlapping_transactions_starve_ddl`
  caused it.
- **Cause.** The serving session exits by FATAL, which left its timer running. The handler dereferenced `MyProc` after the exit had cleared it.
- **Fix.** The handler does nothing during process exit, and no longer calls through pgrx's guard.
- **Cost.** None.
- **Test.** `tests/ddl/regressions/test_remote_lock_wait_crashes_node.py`.
