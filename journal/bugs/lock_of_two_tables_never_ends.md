# A statement that locks two tables restarted without end

- **Found by** a model that tested application frameworks and connectors.
- **Symptom.** `LOCK orders, customers` ignored `lock_timeout` and never ended, while writers of another node used the tables in that order.
- **Cause.** That node took the locks by OID, deadlocked with a writer and yielded, in every attempt.
- **Fix.** It takes the named tables in the statement's order. After a restart it first takes those at which it had to yield, which covers
  views and cascades (`locks/order.rs`). `lock_timeout` also limits the time since the first yield.
- **Cost.** A request between compute nodes changed.
- **Test.** `tests/ddl/regressions/test_lock_of_two_tables_never_ends.py`.
