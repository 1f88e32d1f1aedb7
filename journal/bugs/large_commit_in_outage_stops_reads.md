# large_commit_in_outage_stops_reads

- **Found by:** A model that tested the system under stress.
- **Symptom:** While the object store or the transcoder is down, one accepted COPY stops replay on all page servers, so a count of an unrelated hot table never ends (57014 after 25 s, instead of 3) until tiering resumes. The commit must exceed the page servers' free space. With a `disk_budget` of 48 MiB that takes 100 MiB on an empty cluster, or 30 MiB once tiered layers have reached the eviction threshold.
- **Cause:** `get_usage` in `crates/pageserver/src/store/eviction.rs` counts only linked layers. So undecided intents are neither in `untiered_bytes`, by which the log admits writes, nor in `needs_eviction`. The commit is acknowledged, and `Replayer::apply_intents` in `replay.rs` waits for the watermark on every replica.
- **Fix:** Replay no longer waits. It skips the rows, and only the tables that the commit wrote are unreadable until it is tiered (`store/skipped_commits.rs`); its system tables are stored separately. Tiered layers are evicted for intents. While tiering is known to have stopped, the log refuses intents for which a shard has no replica with room. Refusing them always was rejected, because transactions above the disk budget work while tiering does.
- **Cost:** If the outage is not known by the last intent, the commit is acknowledged, and its own tables fail with 58000 until a fold. `waterline status` names that. The log's estimate ignores compression.
- **Tests:** `tests/pageserver/regressions/test_large_commit_in_outage_stops_reads.py`, and the model test in `crates/pageserver/tests/store`.
- **Later:** those tables became readable, see [large_commit_in_outage_is_unreadable](large_commit_in_outage_is_unreadable.md).
