# batched_duplicate_ignores_updater

- **Found by:** A model that tested transactions.
- **Symptom:** An INSERT, upsert or MERGE of several rows failed with 23505 instead of waiting for the updater of the duplicate's row.
- **Cause:** The batch kept its lock on an existing index entry, and the insert took that as proof of a duplicate.
- **Fix:** `lock_absent_keys` fails the batch if a key exists, so that row gets the ordinary check. Keeping the lock during that check would have blocked the updater's DELETE.
- **Cost:** A duplicate halves its batch until its row is alone.
- **Tests:** `tests/transactions/regressions/test_batched_duplicate_ignores_updater.py`.
