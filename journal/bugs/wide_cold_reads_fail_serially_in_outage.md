# wide_cold_reads_fail_serially_in_outage

- **Found by:** A model that reviewed the fix of [wide_key_reads_exceed_memory_budget](wide_key_reads_exceed_memory_budget.md), which caused it.
- **Symptom:** In an outage of the object store, concurrent cold reads of wide rows got 58030 two at a time: the last of 14 after 50 to 56 s, instead of all after 8 s.
- **Cause:** A read waited for its reply's memory outside its timeout. Each holder waited 8 s for the store, and the next waiter then started a new timeout.
- **Fix:** A read that has waited 3 s for that memory fails once the store is known to be down. One that gets it sooner has 6 s for the store. A plain timeout would fail reads that only queue under load.
- **Cost:** A restarted read has 6 s instead of 8.
- **Tests:** `tests/pageserver/regressions/test_wide_cold_reads_fail_serially_in_outage.py`. It counts polls instead of seconds, so a stall of the machine does not fail it.
