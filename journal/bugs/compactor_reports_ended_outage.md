# compactor_reports_ended_outage

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested deployment.
- **Symptom:** After an outage of the object store has ended and the other compactor has done the failed job, `status` keeps reporting "cannot compact: ... 503" instead of a healthy cluster.
- **Cause:** `run_worker` in `crates/transcoder/src/compaction/node.rs` clears `problem` only after a batch. Confirmed: a retry on the same node clears it.
- **Proposed fix:** The problem belongs to the job: clear it once the metadata service no longer plans that job, or has no work for the node.
- **Tests:** `tests/operations/regressions/test_compactor_reports_ended_outage.py`, marked as an expected failure.
