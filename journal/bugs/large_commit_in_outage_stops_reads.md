# large_commit_in_outage_stops_reads

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested the system under stress.
- **Symptom:** While the object store or the transcoder is down, one accepted COPY stops replay on all page servers, so a count of an unrelated hot table never ends (57014 after 25 s, instead of 3) until tiering resumes. The commit must exceed the page servers' free space. With a `disk_budget` of 48 MiB that takes 100 MiB on an empty cluster, or 30 MiB once tiered layers have reached the eviction threshold.
- **Cause:** `get_usage` in `crates/pageserver/src/store/eviction.rs` counts only linked layers. So undecided intents are neither in `untiered_bytes`, by which the log admits writes, nor in `needs_eviction`. The commit is acknowledged, and `Replayer::apply_intents` in `replay.rs` waits for the watermark on every replica. This is from reading the code; each server logs "replay waits until it is tiered".
- **Proposed fix:** Never acknowledge a commit that replay cannot apply without a fold. Evict tiered layers for intents, and count intents in the admission, or refuse them beyond the page servers' space.
- **Tests:** `tests/pageserver/regressions/test_large_commit_in_outage_stops_reads.py`, marked as an expected failure.
