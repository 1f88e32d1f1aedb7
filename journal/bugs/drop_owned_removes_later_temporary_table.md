# DROP OWNED dropped a temporary table that was created after it

- **Found by** a model that tested the fixes of DDL across nodes.
- **Symptom.** Its commit dropped a table that the role had created on another node meanwhile, and REASSIGN OWNED changed its owner. The fix of
  `drop_passes_remote_temporary_objects` caused it.
- **Cause.** The other node listed the role's objects at the commit.
- **Fix.** It records the objects that it locks for the statement, and the commit changes only those. A node that missed the statement
  [fails the commit or terminates the session](paused_node_skips_temporary_alter_checks.md).
- **Cost.** Two requests between compute nodes have other fields. Nothing stored changes.
- **Test.** `tests/ddl/regressions/test_drop_owned_removes_later_temporary_table.py`.
