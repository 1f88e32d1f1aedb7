# DDL on a built-in view stopped the compute nodes

- **Found by** a model that tested privileges.
- **Symptom.** After a view of `information_schema` was replaced, no node could start. A rename applied on one node.
- **Cause.** Only the privileges in a built-in `pg_class` row were replicated.
- **Fix.** All columns but those of the node's own files are replicated, with the deletion of the row and the locks of DDL on a view. A rewrite or a
  new index of a built-in table is refused. A loading node derives the missing row from the stored columns and row type.
- **Cost.** A node of format 4 does not apply such a rename or option.
- **Tests.** `tests/ddl/regressions/test_system_view_ddl_stops_nodes.py`, and `tests/upgrade/test_damaged_catalog.py` for the repair.
