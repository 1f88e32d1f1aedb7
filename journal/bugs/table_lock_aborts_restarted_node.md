# A table lock failed the transactions of a restarted node

- **Found by** a model that tested the checker of the promises.
- **Symptom.** 40001 on unrelated tables after a rolling restart.
- **Cause.** The request skipped the stopped node, waited on another, and then invalidated the node that had returned.
- **Fix.** It first asks each node that lacks the locks, for up to 2 s, unless that node has timed out in this transaction. A node where the table
  stays locked for longer is still invalidated.
- **A remaining race, without a test.** In a rolling restart of aa948e00 (seed 640271), one read on the restarted node got 40001, "the statement began before this node had the
  schema change". 63 ms earlier, LOCK TABLE on the other nodes had skipped it while it loaded its catalog. Ten targeted restarts did not repeat that, and no fix was tried.
- **Cost.** One more read of the node registry for each statement that excludes writers.
- **Tests.** `tests/ddl/regressions/test_table_lock_aborts_restarted_node.py`.
