# A backlog with random keys exhausted the transcoder's memory

- **Found by** a model that tested limits.
- **Symptom:** 1.2 GB of 1.5 MB transactions took 4 GiB.
- **Cause:** a partition loads every staged segment that overlaps it. With random keys each transaction's segments overlapped every partition, and nothing bounded the transactions of a fold.
- **Fix:** segments end at 64 KiB. A transaction is a sorted run, so it adds at most one segment to a partition's planned size, and a fold starts once those sum to half a partition.
- **Cost:** a fold takes about 180 large transactions at most with the default budget (computed), so a backlog makes more folds and files.
- **Tests:** `tests/tiering/regressions/test_fold_of_batches_exceeds_memory.py`.
