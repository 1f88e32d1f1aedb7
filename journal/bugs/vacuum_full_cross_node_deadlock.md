# VACUUM FULL deadlocked across nodes

- **Found in** the project's own list of known issues.
- **Symptom.** VACUUM FULL of one table on two nodes at once failed with 40P01. CLUSTER and REINDEX of a partitioned table, and
  DROP DATABASE IF EXISTS, failed too.
- **Cause.** The first three commit before they lock a table, which released the queue key. A database has no such key.
- **Fix.** That of `bugs/cascade_cross_node_deadlock.md`. The three roll back their current transaction instead of a subtransaction.
  DROP DATABASE repeats only its request for the lock.
- **Cost.** A statement that yields starts again at its first table. Not measured.
- **Tests.** `tests/ddl/regressions/test_vacuum_full_cross_node_deadlock.py` and `tests/ddl/test_ddl_restarts.py`.
