# A fenced cluster deleted a position that the restored one had pinned

- **Found by** a model that tested recovery.
- **Symptom:** `verify --pin` in the new cluster failed with "snapshot too old" once the old cluster's retention had passed.
- **Cause:** a writer noticed a restore only when it committed, which an idle one never does.
- **Fix:** the restore's manifests have a new cluster id, which the old cluster's reader refuses. The collector loads the newest manifest before each batch of deletions, and the active metadata service does so every second.
- **Limit:** S3 has no deletion that is conditional on another object. A batch that has passed its check when the restore begins still completes; it holds only what the old cluster's retention had already released.
- **Cost:** one LIST per second, and up to three for each collection (counted).
- **Tests:** `tests/operations/regressions/test_fenced_cluster_collects.py`.
