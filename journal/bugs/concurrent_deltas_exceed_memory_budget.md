# concurrent_deltas_exceed_memory_budget

- **Found by:** A model that reviewed incremental reports, on a cluster.
- **Mechanism:** [Incremental reports](../decisions/incremental-reports.md).
- **Symptom:** After an UPDATE of 100,000 rows beside 12 repeated reports, a query server with 256 MiB peaked at 419 MiB, against 222 MiB with `aggregate_cache = false`. Both include about 60 MiB of the executable.
- **Cause:** The journal is shared and limited, but each plan's delta decoded its own copy of it, outside the memory pool, and all did so at once.
- **Fix:** Deltas wait for each other once the intervals that they decode together exceed the journal's capacity. The peak was then 279 MiB (one run each).
- **Tests:** No regression test, since the peak depends on the interleaving. `tests/analytics/test_incremental_reports.py` runs concurrent deltas.
