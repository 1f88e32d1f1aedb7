# DDL that reached a table by a cascade deadlocked across nodes

- **Found in** the project's own list of known issues.
- **Symptom.** TRUNCATE ... CASCADE failed with 40P01 while another node ran DDL on the referencing table. So did two drops of tables
  with a common referenced table, and two comments on one domain.
- **Cause.** Each statement held the lock on its own node while it asked the other. Only the relations that a statement names queue.
- **Fix.** DDL runs in a subtransaction. If its request on another node has waited 0.1 s for a holder that may be waiting for it, that
  node ends the wait. The statement is rolled back, waits there while it holds none of its locks, and starts again (`restarts.rs`).
  Taking the locks before the statement was rejected, because it needs a copy of PostgreSQL's rules for modes, cascades and privileges.
- **Failed attempts.** Waiting for all locks of the request at once still deadlocked three nodes, so each is released when it is granted.
  Taking a relation's weaker mode first deadlocked with a holder's upgrade, so the strongest comes first.
- **Limits.** A statement with CONCURRENTLY, and DDL inside an extension's script or CREATE TABLE AS, cannot start again.
  Its opponent yields instead. Two such statements rely on a queue: see `concurrently_fails_across_nodes`.
- **Cost.** One subtransaction for each statement. A collision takes 0.1 to 0.2 s and repeats the statement's work so far, with its
  notices and the calls of its triggers. Two requests between compute nodes changed. Not measured.
- **Tests.** `tests/ddl/regressions/test_cascade_cross_node_deadlock.py` and `tests/ddl/test_ddl_restarts.py`.
