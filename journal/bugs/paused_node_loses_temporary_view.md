# ALTER COLUMN TYPE drops a paused node's temporary view

- **Found by** a model that read 7a3aa6b1.
- **Symptom.** The statement succeeds and the view is gone (42P01). With the node running, it fails with 0A000.
- **Cause.** `check_dropped_objects` receives only `DropRestrict` changes, and the skipped node must apply the entry.
- **Failed.** [Passing it `AlterColumnType` too](paused_node_skips_temporary_alter_checks.md) extends `stopped_node_restricts_drop` to a statement that has no CASCADE.
- **Fix.** [The node that applies the entry runs the check](paused_node_skips_temporary_alter_checks.md), and terminates the view's session.
- **Test.** `tests/ddl/regressions/test_paused_node_loses_temporary_view.py`.
