# Drops ignored their transaction's pending changes of remote temporary objects

- **Found by** a model that tested the fixes of DDL across nodes.
- **Symptom.** Three valid drops failed with 2BP01, and DROP ROLE of the target of REASSIGN OWNED left a table without an owner.
- **Cause.** The other node checked its catalog, which changes only at the commit. The columns of typed tables did not get their command's CASCADE.
- **Fix.** The checks apply the recorded drops and changes of owner to the catalog's dependencies. `tests/ddl/test_remote_temporary_objects.py` compares
  more sequences with one node.
- **Cost.** DROP OWNED still waits for the users of a remote temporary table on which it only revokes a privilege. Without that lock, the commit could
  fail on a concurrent change of the row.
- **Test.** `tests/ddl/regressions/test_drop_misjudges_remote_temporary_objects.py`.
