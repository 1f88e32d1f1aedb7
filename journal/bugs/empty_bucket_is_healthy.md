# `status` listed no problem for a bucket that had lost its objects

- **Found by** a model that tested operations.
- **Symptom:** cold reads failed while `status` was healthy.
- **Cause:** the probe took 404 for health, and a listing with no newer manifest for an idle cluster.
- **Fix:** the listing includes the newest known manifest, and its absence is an error unless a later checkpoint exists. The active metadata service lists every second. A writer also requires its delta's parent in the listing that follows the put, so the log is never truncated by a manifest in an emptied bucket.
- **Cost:** one LIST per second (counted).
- **Tests:** `tests/operations/regressions/test_empty_bucket_is_healthy.py`.
