# DROP DATABASE beside an uncommitted DROP OWNED rebuilt a node

- **Found by** a model that tested the fixes of DDL across nodes.
- **Symptom.** The node of the DROP OWNED shut down, and all its clients lost their connections.
- **Cause.** Its `dropdb` waited for the changed row of `pg_database`, and a failure after the first write of `dropdb` forces a rebuild.
- **Fix.** DROP OWNED and DROP ROLE lock the names of the databases whose privileges or settings they remove, so DROP DATABASE waits for them. For any
  other writer of those rows, such as an UPDATE of `pg_database`, the node waits before `dropdb` writes, where a failure can be retried.
- **Cost.** By count, one lock request and one position request for each such database.
- **Test.** `tests/ddl/regressions/test_database_drop_beside_drop_owned_restarts_node.py`.
