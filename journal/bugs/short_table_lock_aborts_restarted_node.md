# short_table_lock_aborts_restarted_node

- **Found by:** A model that tested the core.
- **Symptom:** A LOCK TABLE was granted while a node restarted, and a client of that node waited for the table. The holder's COMMIT then failed the node's transactions on other tables with 40001.
- **Cause:** The waiter holds its local lock while it waits in storage, so the holder could not take its lock there, and invalidated the whole node.
- **Fix:** A commit without a schema change exempts each node that has taken all its table locks in storage since its start. Releasing the waiter's local lock was rejected, since its relation is open. A table lock still invalidates the node before `waterline upgrade finalize`. For a schema change, see [ddl_behind_waiter_aborts_restarted_node](ddl_behind_waiter_aborts_restarted_node.md).
- **Cost:** One more request to each node that lacks the lock at the commit.
- **Tests:** `tests/ddl/regressions/test_short_table_lock_aborts_restarted_node.py`.
