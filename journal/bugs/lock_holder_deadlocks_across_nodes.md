# A lock holder deadlocked with the DDL of another node that waited for it

- **Found in** the project's own list of known issues.
- **Symptom.** A transaction that had read a table ran DDL on it while another node's DDL waited for it. One got 40P01.
- **Cause.** The waiting statement already held the lock on its own node, so the holder could not pass it as it does in PostgreSQL.
- **Fix and cost.** The waiting statement yields and starts again. See `bugs/cascade_cross_node_deadlock.md`.
- **Test.** `tests/ddl/regressions/test_lock_holder_deadlocks_across_nodes.py`.
