# A fenced cluster acknowledged writes and answered without them

- **Found by** a model that tested operations.
- **Symptom:** after a restore beside a running cluster, that cluster's scans omitted its own acknowledged UPDATE.
- **Cause:** its readers followed the bucket, and took the restore's empty fold of 2³² LSNs as covering their positions.
- **Fix:** readers refuse a manifest of another cluster, so every answer stays exact. If that cluster was restored from this one, the metadata service logs a fence, and the log then refuses commits and read positions. The fence is lifted if the bucket is the cluster's own again, since a prefix that names a backup looks the same.
- **Cost:** one LIST per second (counted). Commits do not wait for the bucket, so the old cluster acknowledges them until it has seen the restore: for about a second, or for as long as it cannot reach the bucket.
- **Tests:** `tests/operations/regressions/test_fenced_cluster_reads.py`, `tests/operations/test_cluster_identity.py`.
