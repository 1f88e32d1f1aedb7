# verify_trusts_silent_compute_node

- **Found by:** A model that tested the fixes of `waterline verify`.
- **Symptom:** If the compute node missed the request for its report, `verify` on a copy again recomputed the source's indexes and exited 0.
- **Cause:** The first fix skipped a node without a report.
- **Fix:** The bucket must then have the log's newest manifest. The check follows the recomputation, so a stopped cluster causes no wait for the log.
- **Cost:** On a copy, the recomputation runs and is discarded.
- **Tests:** `tests/operations/regressions/test_verify_trusts_silent_compute_node.py`.
