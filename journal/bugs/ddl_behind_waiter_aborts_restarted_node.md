# ddl_behind_waiter_aborts_restarted_node

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** A schema change that waited for a lock while a compute node restarted fails that node's unrelated transaction.
- **Cause:** The fix of [short_table_lock_aborts_restarted_node](short_table_lock_aborts_restarted_node.md) exempts a restarted node only from the invalidation of a table lock.
- **Rejected:** Exempting the node without preparing the entry there would let its transactions commit under the old catalog after changes that no table lock covers, such as a REVOKE in the same transaction.
- **Fix:** A statement that waits in storage for a missed lock fails with 40001 after that wait in any case. It now cancels the wait and fails as soon as its transaction blocks a local lock request (`should_cancel_wait`). The commit gives a late node 2 s instead of none to grant the locks, and the node then prepares the entry like any other.
- **Wrong guess:** The first version looked for itself in `list_local_waits`, but `GetLockConflicts` omits its caller, so nothing was canceled.
- **Cost:** The commit waits about 0.1 s for such a waiter. It waits up to 2 s, and then skips the node as before, for a conflicting local lock whose holder does not wait in storage, or for a waiter on a node of the previous release.
- **Tests:** `tests/ddl/regressions/test_ddl_behind_waiter_aborts_restarted_node.py`.
