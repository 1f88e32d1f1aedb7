# ALTER ignores the temporary objects of a paused node (open)

- **Found by** a model that tested the fixes of DDL across nodes.
- **Symptom.** ALTER DOMAIN ADD CHECK leaves a temporary row that violates it, ALTER COLUMN TYPE [drops a temporary view](bug-paused_node_loses_temporary_view.md),
  and ADD COLUMN skips a temporary child, so that its session's reads of the parent fail with XX000.
- **Cause.** Only a DROP is checked against the stored references of a skipped node.
- **Failed.** A build checked the three kinds of change against those references too, and all three cases passed. But after the node was killed, all three
  statements failed with 2BP01, while they succeed today and have no CASCADE. That extends [stopped_node_restricts_drop](bug-stopped_node_restricts_drop.md)
  to ordinary migrations, so it was not kept. A fix needs a way to discard the references of a node that is gone.
- **Related, without a test.** A change of an attribute's type terminates the paused node's session whose temporary table stores that composite type.
- **Test.** `tests/regressions/test_paused_node_skips_temporary_alter_checks.py`.
