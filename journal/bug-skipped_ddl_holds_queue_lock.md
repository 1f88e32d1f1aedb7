# Skipped DDL held the queue key of a table

- **Found by** a model that tested the fixes of DDL.
- **Symptom.** Transactions that ran CREATE TABLE IF NOT EXISTS ... PARTITION OF for an existing partition ran one at a time, and
  could deadlock.
- **Cause.** The statement queued for the parent, which PostgreSQL does not lock when it skips the statement.
- **Fix.** Such a statement does not queue, nor does a DROP of an absent trigger, policy or rule. REINDEX INDEX queues for the
  index alone, unless it is concurrent.
- **Cost.** By count, one catalog lookup for each such statement.
- **Test.** `tests/regressions/test_skipped_ddl_holds_queue_lock.py`.
