# Overlapping transactions of another node starved DDL

- **Found by** a model that tested application frameworks and connectors.
- **Symptom.** ALTER TABLE never got its lock beside staggered transactions of 6 s, and reached a `lock_timeout` of 3 s beside those of 2 s.
- **Cause.** Its request left that node's queue after at most 4 s, to notice a failure, a cancellation or a cycle through the queue.
- **Fix.** A second session extends the wait every 0.2 s, unless a holder is itself waiting for a lock (`wait_deadline.rs`). Without
  extensions the wait ends as before.
- **Rejected.** Longer attempts would delay the skipping of a failed node and the cancellation of a statement under a savepoint.
- **Cost.** One more connection to that node during a wait of over 0.2 s. Its new transactions queue for the whole wait, as in PostgreSQL.
- **Test.** `tests/ddl/regressions/test_overlapping_transactions_starve_ddl.py`.
