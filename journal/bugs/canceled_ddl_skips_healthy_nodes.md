# DDL skipped healthy nodes after a cancellation

- **Found by** a model that tested client histories.
- **Symptom.** After `statement_timeout` on a transaction's first DDL and ROLLBACK TO, its table locks passed the readers of other nodes,
  and their open transactions failed with 40001.
- **Cause.** An interrupt ended the wait for a new session on another node, and the transaction kept the shortened list of nodes.
  Only lock requests deferred interrupts.
- **Fix.** Under a savepoint or an exception block, every wait for another node defers them. Without one, the error ends the transaction.
- **Cost.** Such a statement reacts to a cancellation up to 6 s later for each node that does not answer, by the timeouts. Not measured.
- **Test.** `tests/ddl/regressions/test_canceled_ddl_skips_healthy_nodes.py`.
