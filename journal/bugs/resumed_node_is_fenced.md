# A resumed node ran statements under its fenced session

- **Found by** CI, as a rare failure of `test_resumed_node_does_not_act_on_its_old_catalog`.
- **Symptom.** Statements that had waited for the catalog lease failed with 40001, "session 92 is fenced".
- **Cause.** The lease needed only a read position, so it could return before the heartbeat had opened a new session. The launcher
  also reported the schema as synchronized after it had failed to register the node.
- **Fix.** Each renewal of the lease is also a heartbeat, which replaces a fenced session before it returns. The leader refuses a
  heartbeat as soon as it has appended the fence. The launcher withholds the schema position until the node is registered.
- **Cost.** By count, ten more heartbeats a second for each compute node.
- **Test.** `tests/ddl/regressions/test_resumed_node_is_fenced.py`. It delays the log's syncs, and so the new session. Its form with
  DDL fails without the fix; the others passed before too.
