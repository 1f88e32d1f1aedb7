# A table lock failed the transactions of a restarted node

- **Found by** a model that tested the checker of the promises.
- **Symptom.** 40001 on unrelated tables after a rolling restart.
- **Cause.** The request skipped the stopped node, waited on another, and then invalidated the node that had returned.
- **Fix.** It first asks each node that lacks the locks, for up to 2 s, unless that node has timed out in this transaction. A node where the table
  stays locked for longer is still invalidated.
- **Cost.** One more read of the node registry for each statement that excludes writers.
- **Tests.** `tests/ddl/regressions/test_table_lock_aborts_restarted_node.py`.
