# The DDL of a node that died during its commit arrived late

- **Found by** the model that wrote [the rules for skipped nodes](../decisions/skipped-nodes.md).
- **Symptom.** Another node first ran the old function and later the new one, although the committing node was already dead.
- **Cause.** The other nodes are exempt from the commit's invalidation, and learned of the change only from their next poll.
- **Fix.** A node that loses a session with a prepared entry suspends its catalog lease until it can lock the head of the history
  and has caught up.
- **Cost.** Its statements wait until the log has the commit or has fenced the dead node. Not measured.
- **Test.** `tests/ddl/regressions/test_ddl_of_dead_node_is_late.py`.
