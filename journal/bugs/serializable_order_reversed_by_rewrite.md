# A rewrite let SERIALIZABLE transactions commit a cycle

- **Found by** a model that tested the documented caveats.
- **Symptom.** A payout saw no refund, yet a report saw the refund without the payout, and all three committed.
- **Cause.** The check that the storage of a read set still exists preceded the commit's submission. A CLUSTER that committed in between wrote to new storage, which no range lock covered.
- **Fix.** The commit carries the schema position of that check, as a speculation's does, and the leader rejects it if the schema has changed. A list of the tables would be exact, but needs a new message, and so would not protect cluster version 4.
- **Cost.** Any DDL or `setval` that commits between the check and the commit gives 40001. That interval is about two round trips, unless the log queues the commit.
- **Test.** `tests/transactions/regressions/test_serializable_order_reversed_by_rewrite.py`.
