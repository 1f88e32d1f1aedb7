# ddl_behind_waiter_aborts_restarted_node

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** A schema change that waited for a lock while a compute node restarted fails that node's unrelated transaction.
- **Cause:** The fix of [short_table_lock_aborts_restarted_node](short_table_lock_aborts_restarted_node.md) exempts a restarted node only from the invalidation of a table lock.
- **Fix:** None was built. An exempt node must have prepared the entry, and this one cannot while the waiter holds its local lock. Exempting it anyway would let its transactions commit under the old catalog after changes that no table lock covers, such as a REVOKE in the same transaction.
- **Tests:** `tests/ddl/regressions/test_ddl_behind_waiter_aborts_restarted_node.py`, expected to fail.
