# compactor_reports_ended_outage

- **Found by:** A model that tested deployment.
- **Symptom:** After an outage of the object store has ended and the other compactor has done the failed job, `status` keeps reporting "cannot compact: ... 503" instead of a healthy cluster.
- **Cause:** `run_worker` in `crates/transcoder/src/compaction/node.rs` clears `problem` only after a batch. Confirmed: a retry on the same node clears it.
- **Fix:** A compactor keeps its failed jobs, and reports each until the newest manifest lacks one of its inputs, or for 2 minutes after its last failure (`compaction/failures.rs`). Another job's success no longer hides it.
- **Cost:** While it has such a job, a compactor looks for a new manifest four times a second.
- **Tests:** `tests/operations/regressions/test_compactor_reports_ended_outage.py`.
