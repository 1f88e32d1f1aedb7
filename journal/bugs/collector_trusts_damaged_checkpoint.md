# The collector deleted the deltas of a damaged checkpoint

- **Found by** a model that tested operations.
- **Symptom:** one flipped bit in a checkpoint that was still redundant made the whole database unreadable after the next collection.
- **Cause:** the collector accepted a checkpoint by its name.
- **Fix:** it reads each checkpoint that it keeps, and rewrites one that is damaged or has another id, before it deletes anything.
- **Cost:** one GET for each kept checkpoint in a collection (counted).
- **Tests:** `tests/tiering/regressions/test_collector_trusts_damaged_checkpoint.py`, `collector_rewrites_a_damaged_checkpoint_that_it_keeps`.
