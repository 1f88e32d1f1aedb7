# A fold was written to a copy of the bucket and published in the original

- **Found by** a model that tested deployment, TLS and configuration.
- **Symptom:** after the transcoder had restarted with the prefix of a plain copy, cold reads of acknowledged rows failed with 58030.
- **Cause:** a copy has the same cluster id, and the metadata service published an edit without checking its files.
- **Fix:** the service looks for the newest object of each fold or compaction in its own bucket. Comparing the nodes' settings would miss one name at two endpoints, or refuse two routes to one store. A standby also needs the last logged manifest before it takes over, so it cannot continue the bucket that the cluster has left.
- **Cost:** one HEAD request for each publication, while it holds the publication lock (counted).
- **Test:** `tests/operations/regressions/test_fold_lands_in_bucket_copy.py`.
