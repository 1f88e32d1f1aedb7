# LOCK TABLE failed the transactions of a stopping node

- **Found by** a model that tested client histories.
- **Symptom.** During a planned restart, unrelated commits failed with 40001.
- **Cause.** A draining node refused the sessions of other nodes, so they skipped it.
- **Fix.** It accepts them, and waits only for its clients.
- **Cost.** None.
- **Test.** `tests/ddl/regressions/test_table_lock_fails_draining_node.py`.
