# queued_scans_bypass_outage_limit

- **Found by:** A model that tested the fixes of memory budgets and snapshots.
- **Symptom:** In a known outage of the object store, with a `memory_budget` of 512 MiB, all of 100 cold scans keep their backends for 6 to 18 s, although only an eighth of `max_backends` may wait. The fix of [concurrent_scans_exceed_memory_budget](concurrent_scans_exceed_memory_budget.md) caused this, and no release has it.
- **Cause:** `ScanLimits::reserve_cold_batch` waited outside `OutageLimit`, which so counted only the holders of permits. A scan that got its permit then waited for the store again.
- **Fix:** The wait for a permit counts as a waiting read (`OutageLimit::limit_wait`). It is not a `run_read`, whose slow success would end the outage. A scan that has queued for 3 s while no read succeeded fails in a known outage, instead of starting a read. Reads of many keys no longer queue ([waiting_scans_block_other_tables](waiting_scans_block_other_tables.md)).
- **Cost:** None.
- **Tests:** `tests/pageserver/regressions/test_queued_scans_bypass_outage_limit.py`.
