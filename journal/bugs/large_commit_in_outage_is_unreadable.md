# large_commit_in_outage_is_unreadable

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** A COPY of 30 MiB right after a pause of the object store is acknowledged with a `disk_budget` of 24 MiB, and a count of its table fails with 58000.
- **Cause:** The fix of [large_commit_in_outage_stops_reads](large_commit_in_outage_stops_reads.md) does not cover this case.
- **Fix:** None. These were considered, and none was implemented:
  - A commit that waits for fresh evidence that tiering works. An outage can still begin between that evidence and the fold, so it only moves the interval.
  - An acknowledgement that waits for the fold. The commit is visible by then, so other sessions' reads fail all the same, and the client waits for the whole outage.
  - Refusing every commit above the page servers' free disk. Those work today while tiering does.
  - Reading the skipped rows from the log, which keeps them until they are tiered. This is the only exact one. It needs an index of the intents' key ranges on each page server and a new kind of layer.
- **Tests:** `tests/pageserver/regressions/test_large_commit_in_outage_is_unreadable.py`, expected to fail.
