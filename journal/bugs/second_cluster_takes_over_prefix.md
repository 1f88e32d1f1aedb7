# A cluster with another's prefix folded its rows into the other's files

- **Found by** a model that tested recovery.
- **Symptom:** staging, started once with production's prefix, took over the manifest. Production then returned staging's rows.
- **Cause:** the guards compared only LSNs and epochs, so the longer log won.
- **Fix:** each manifest names the cluster that wrote it. Every role binds its manifest reader to the log's id before the first load, and a manifest of another cluster is an error that never enters the cache. The error mentions `waterline restore` only to a log that has never had a manifest.
- **Cost:** format 3. A node loads no manifest until the log has a leader.
- **Tests:** `tests/operations/regressions/test_second_cluster_takes_over_prefix.py`.
