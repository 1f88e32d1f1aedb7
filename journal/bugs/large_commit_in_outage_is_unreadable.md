# large_commit_in_outage_is_unreadable

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** A COPY of 30 MiB right after a pause of the object store is acknowledged with a `disk_budget` of 24 MiB, and a count of its table fails with 58000.
- **Cause:** The fix of [large_commit_in_outage_stops_reads](large_commit_in_outage_stops_reads.md) does not cover this case.
- **Fix:** None was tried.
- **Tests:** `tests/pageserver/regressions/test_large_commit_in_outage_is_unreadable.py`, expected to fail.
