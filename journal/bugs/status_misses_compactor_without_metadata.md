# status_misses_compactor_without_metadata

- **Found by:** A model that tested operations.
- **Symptom:** While the only compactor cannot reach the metadata service, no compaction or purge runs, but `status` lists no problem.
- **Cause:** `Compactor::run_worker` discarded the error of `ClaimCompaction`.
- **Fix:** The compactor reports that error once every claim has failed for `retry_timeout_ms`, and until one succeeds. A failed publication is followed by a claim, so a broken link shows there too.
- **Cost:** None known.
- **Tests:** `tests/operations/regressions/test_status_misses_compactor_without_metadata.py`.
