# large_commit_in_outage_is_unreadable

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** A COPY of 30 MiB right after a pause of the object store is acknowledged with a `disk_budget` of 24 MiB, and a count of its table fails with 58000.
- **Cause:** Since [large_commit_in_outage_stops_reads](large_commit_in_outage_stops_reads.md), replay skips the rows of a commit that does not fit, and refused reads of its tables until a fold.
- **Fix:** Reads fetch the skipped rows from the log, which keeps them until they are tiered. Replay records each intent's key range, and a skipped commit becomes a layer whose pages are intents (`store/log_layer.rs`). No message or file changes.
- **Rejected:**
  - A commit that waits for fresh evidence that tiering works. An outage can still begin between that evidence and the fold.
  - An acknowledgement that waits for the fold. The commit is visible by then, so other sessions' reads fail all the same.
  - Refusing every commit above the page servers' free disk. Those work today while tiering does.
- **Cost:** A read that misses the cache of intents, 1/32 of the memory, fetches about 1 MiB. Four fetches run at a time. The commit's tables are not resident until the fold, so their evicted rows are cold. In single runs, a scan of another table took 0.5 to 0.95 s instead of 0.03 while 80 sessions read the skipped one, and an index scan 2.4 s instead of 0.4 when the other replica had stored the commit.
- **Tests:** `tests/pageserver/regressions/test_large_commit_in_outage_is_unreadable.py`, and the model test in `crates/pageserver/tests/store`, which used to expect the error and now compares the rows.
