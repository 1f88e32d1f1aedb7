# row_lock_outlives_transaction

- **Found by:** A model that tested the core under faults and overload.
- **Symptom:** An UPDATE waited for a unique value and then skipped a replaced row. That row stayed locked after the transaction.
- **Cause:** The ordered retry of a lock request used a number that the channel had not recorded. The release of an earlier number therefore seemed to leave no lock in the target's shard, and later releases omitted its owner.
- **Fix:** The retry records its number, and the highest number never falls.
- **Cost:** Such a shard counts as locked until the transaction ends, so a planned move of it can give 40001.
- **Test:** `tests/transactions/regressions/test_row_lock_outlives_transaction.py`.
