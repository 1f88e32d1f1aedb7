# ALTER ignores the temporary objects of a paused node (open)

- **Found by** a model that tested the fixes of DDL across nodes.
- **Symptom.** ALTER DOMAIN ADD CHECK leaves a temporary row that violates it, ALTER COLUMN TYPE [drops a temporary view](bug-paused_node_loses_temporary_view.md),
  and ADD COLUMN skips a temporary child, so that its session's reads of the parent fail with XX000.
- **Cause.** Only a DROP is checked against the stored references of a skipped node.
- **No fix attempted.**
- **Related, without a test.** A change of an attribute's type terminates the paused node's session whose temporary table stores that composite type.
- **Test.** `tests/regressions/test_paused_node_skips_temporary_alter_checks.py`.
