# damaged_pin_refuses_large_commit

- **Found by:** A model that tested the fixes of locks and replay.
- **Symptom:** While a pin was damaged, a transaction beyond the disk budget of the page servers got 53100, although tiering worked.
- **Cause:** The fix of [large_commit_in_outage_stops_reads](large_commit_in_outage_stops_reads.md) took every problem of the metadata service for a stop of tiering.
- **Fix:** `NodeHeartbeat::get_tiering_problem` omits an incomplete garbage collection. It is recognized by its text, which the previous release sends too.
- **Cost:** None.
- **Tests:** `tests/log/regressions/test_damaged_pin_refuses_large_commit.py`.
