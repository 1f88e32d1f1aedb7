# DROP ignored the temporary objects of other nodes

- **Found in** the project's own list of known issues.
- **Symptom.** After DROP TYPE ... CASCADE, a temporary table with that type on another node failed with XX000.
- **Cause.** The dependencies of a temporary object are only in its node's catalog.
- **Fix.** Once the statement has its locks, each other node locks its dependent temporary objects, and refuses a drop without CASCADE
  or a type change of a column that they use. It drops them when it applies the history entry. Dropping them with the statement was
  rejected, because ROLLBACK TO SAVEPOINT would not restore them.
- **Limits.** A node that the statement skipped drops them even without CASCADE. So does an ALTER TABLE in which another command has CASCADE.
- **Cost.** By count, one more request to each other node for a statement that drops something, and two scans of `pg_depend` there for
  each dropped object, plus one when it is applied. A new request between compute nodes.
- **Test.** `tests/ddl/regressions/test_drop_breaks_remote_temporary_objects.py`.
