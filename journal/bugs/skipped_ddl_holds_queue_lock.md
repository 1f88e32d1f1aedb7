# Skipped DDL held the queue key of a table

- **Found by** a model that tested the fixes of DDL.
- **Symptom.** Transactions that ran CREATE TABLE IF NOT EXISTS ... PARTITION OF for an existing partition ran one at a time, and
  could deadlock.
- **Cause.** The statement queued for the parent, which PostgreSQL does not lock when it skips the statement.
- **Fix.** Such a statement does not queue, nor does a DROP of an absent trigger, policy or rule.
  CREATE INDEX and REINDEX share the table's key, and exclude their own kind with other keys. Without any key of the table,
  REINDEX deadlocked with ALTER TABLE on another node.
- **Cost.** By count, one catalog lookup for each such statement, and one more lock request for each index created or rebuilt.
- **Test.** `tests/ddl/regressions/test_skipped_ddl_holds_queue_lock.py`.
