# A canceled DROP DATABASE left the nodes' catalogs different

- **Found by** a model that tested DDL.
- **Symptom.** The database was invalid on one node and usable on the other.
- **Cause.** The statement waited for the other nodes after it had removed the local files, and an error there requested no
  rebuild.
- **Fix.** It locks the database on all nodes first, and ignores cancellation once `dropdb` has passed its checks. Any other error
  after its first write rebuilds the node's catalog. Both now apply only to the other nodes: see `bugs/failed_drop_database_restarts_node.md`.
- **Cost.** The last part of the statement cannot be canceled.
- **Test.** `tests/ddl/regressions/test_canceled_drop_database.py`.
