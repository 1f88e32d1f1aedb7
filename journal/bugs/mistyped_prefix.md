# A young cluster refolded into a mistyped prefix

- **Found by** a model that tested recovery.
- **Symptom:** the cluster started on the empty prefix and truncated its log by it, so the correct prefix no longer worked.
- **Cause:** the metadata service checked that the bucket was not ahead of the log, but not that it reached the log's watermark.
- **Fix:** a reader that is bound to a log refuses a bucket that lacks the manifest which the log has announced.
- **Cost:** none in requests.
- **Tests:** `tests/operations/regressions/test_mistyped_prefix.py`.
