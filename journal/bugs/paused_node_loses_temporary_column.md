# A DROP removed a column of a paused node's temporary table

- **Found by** a model that read the caveats in the project's own docs.
- **Symptom.** DROP DOMAIN succeeded while a node was paused, and a temporary table there lost its column.
- **Cause.** Only that node knew its temporary objects, and it must apply the committed DROP.
- **First fix.** Before its local commit, each backend stores the permanent objects that its temporary ones depend on (`publish::temporary_references`).
  A transaction that drops without CASCADE reads those rows at its commit, for the nodes that did not serve all of its requests. A lock in
  storage orders the two, and the log rejects a new row from a node that has missed the DROP.
- **Cost.** Counted, not measured: one commit to the log when a session's set of referenced user objects changes, and a lock, a read position
  and a scan for each transaction that drops without CASCADE. The system table `nodes` has a new kind of row.
  A dead node cannot be told from a paused one, so its rows restrict drops until it starts again, and for good if it never does. CASCADE works.
  The rows can also be outdated: they keep a reference that another session's CASCADE has removed, until their own session ends.
- **Fix.** [The node that applies the entry runs the check](paused_node_skips_temporary_alter_checks.md), and terminates the table's session. The first fix is deleted.
- **Test.** `tests/ddl/regressions/test_paused_node_loses_temporary_column.py`. `test_skipped_node_drops_its_dependents` asserted the old behaviour, and now needs CASCADE.
