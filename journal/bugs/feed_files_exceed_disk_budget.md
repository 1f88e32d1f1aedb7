# feed_files_exceed_disk_budget

- **Found by:** A model that reviewed the change feed.
- **Symptom:** The sender's temporary files for large transactions did not count towards the compute node's `disk_budget`.
- **Cause:** Its write sets had no reservation function, because a transaction's reservations end with it, and a sender runs one for each batch.
- **Fix:** The feed has its own reservations, which end when a file is removed or the backend exits.
- **Cost:** A consumer gets 53100 from a node whose budget cannot hold the transaction.
- **Tests:** `tests/feed/regressions/test_feed_files_exceed_disk_budget.py`.
