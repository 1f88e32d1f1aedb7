# The temporary objects of a killed node restrict a DROP

- **Found by** the model that fixed `paused_node_loses_temporary_column`. That fix, 7a3aa6b1, causes it.
- **Symptom.** DROP fails with 2BP01 for a temporary object that ended with its node. Use CASCADE, or start the node.
- **Cause.** Only the node itself deletes its rows of `temporary_references`, and a dead node cannot be told from a paused one.
- **Rejected.** Ignoring removed nodes needs the cluster file's current nodes, which are not among the extension's settings.
- **Fix.** [The node that applies the entry runs the check](paused_node_skips_temporary_alter_checks.md), so no references are stored.
- **Test.** `tests/transactions/regressions/test_stopped_node_restricts_drop.py`.
