# A DROP missed another node's uncommitted default

- **Found by** a model that tested the catalog.
- **Symptom.** DROP SEQUENCE committed, and each INSERT that used the default failed with XX000.
- **Cause.** PostgreSQL reports a default by its table and column, so its dependencies were not found, and its lock on the sequence stayed local.
- **Fix.** The default's OID is looked up. The commit also sends the locks for every captured row of `pg_depend`, which restarts a conflicting
  statement. Sending all weak locks was rejected, because those of DML would cause deadlocks that PostgreSQL does not have.
- **Cost.** More weak locks on other nodes.
- **Tests.** `tests/ddl/regressions/test_drop_misses_uncommitted_default.py`.
