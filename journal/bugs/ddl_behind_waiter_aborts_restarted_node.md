# ddl_behind_waiter_aborts_restarted_node

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** A schema change that waited for a lock while a compute node restarted fails that node's unrelated transaction.
- **Cause:** The fix of [short_table_lock_aborts_restarted_node](short_table_lock_aborts_restarted_node.md) exempts a restarted node only from the invalidation of a table lock.
- **Fix:** None was tried.
- **Tests:** `tests/ddl/regressions/test_ddl_behind_waiter_aborts_restarted_node.py`, expected to fail.
