# ALTER ignored the temporary tables of other nodes

- **Found by** a model that tested the fixes of DDL.
- **Symptom.** After ALTER TABLE, a session of another node with a temporary child got XX000 or 42611 from every query of the parent.
- **Cause.** Other nodes checked only drops and type changes, and only against dependencies on the column itself.
- **Fix.** `recursion.rs` lists the commands that PostgreSQL passes to children, typed tables and a domain's columns, and the other nodes refuse
  them as PostgreSQL does. It permits a column's rename, so a node that applies one renames the column of its temporary children too.
- **Limits.** If the child has a column of the new name, the commit fails with 55006 instead of the statement with 42701. A renamed constraint keeps its name in the child.
- **Cost.** By count, one more request to each node for such a statement.
- **Test.** `tests/ddl/regressions/test_alter_ignores_remote_temporary_tables.py` and `tests/ddl/test_remote_temporary_objects.py`.
