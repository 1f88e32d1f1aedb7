# A paused node's temporary table restricts a DROP in a cloned database

- **Found by** a model that tested the fixes of DDL across nodes.
- **Symptom.** DROP DOMAIN fails with 2BP01 in a database whose template has the temporary table.
- **Cause.** `ReferenceRow` has no database OID, and a clone keeps the OIDs of its objects. It is a regression of 7a3aa6b1, which stays because its bug lost data.
- **Rejected.** The row needs the database's OID, for `check_dropped_objects` to compare.
- **Fix.** [The node that applies the entry runs the check](paused_node_skips_temporary_alter_checks.md), so no references are stored.
- **Test.** `tests/ddl/regressions/test_temporary_reference_restricts_cloned_database.py`.
