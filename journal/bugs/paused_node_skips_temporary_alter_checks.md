# ALTER ignores the temporary objects of a paused node

- **Found by** a model that tested the fixes of DDL across nodes.
- **Symptom.** ALTER DOMAIN ADD CHECK leaves a temporary row that violates it, ALTER COLUMN TYPE [drops a temporary view](paused_node_loses_temporary_view.md),
  and ADD COLUMN skips a temporary child, so that its session's reads of the parent fail with XX000.
- **Cause.** Only a DROP is checked against the stored references of a skipped node.
- **Failed.** A build checked the three kinds of change against those references too, and all three cases passed. But after the node was killed, all three
  statements failed with 2BP01, while they succeed today and have no CASCADE. That extends [stopped_node_restricts_drop](stopped_node_restricts_drop.md)
  to ordinary migrations, so it was not kept. A fix needs a way to discard the references of a node that is gone.
- **Fix.** A history entry lists the requests that its statements sent to other nodes. A node that has not served them all runs the same checks under
  the entry's locks. A peer session that joined late fails the COMMIT. The catalog worker terminates every session whose object fails a check.
  DROP works the same way, so `publish::temporary_references` is deleted: no node needs to know the objects of one that may be dead.
- **Order.** The worker signals the backends after it has written the entry and before it commits. An exiting backend locks its temporary objects,
  so an earlier signal could deadlock with the worker's own drops, and a later one would let a statement see the broken object.
- **Rejected.** Applying a missed DROP OWNED from the entry would [drop tables that were created after the statement](drop_owned_removes_later_temporary_table.md),
  and ignoring it keeps a revoked privilege. It terminates the session too.
- **Cost.** Counted from the code. An entry grows by about 8 bytes for each dropped or altered object. A temporary object no longer commits to the log,
  and a DROP no longer takes a lock, a read position and a scan. A paused node's session now ends where the DROP used to fail.
  Entries of format 3 need no decoder, because a starting node loads the catalog's rows and reads only later entries.
- **Test.** `tests/ddl/regressions/test_paused_node_skips_temporary_alter_checks.py`, which now expects 57P01, and that an unrelated session survives.
