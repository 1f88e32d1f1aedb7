# wide_key_reads_exceed_memory_budget

- **Found by:** A model that tested the gaps of recent fixes.
- **Symptom:** 128 sessions each read the same 16 rows of 1 MB with `id = ANY (...)`. The only page server reached 3,772 MiB with a `memory_budget` of 512 MiB, and 85 statements failed with 58000, "no page server answered within 30s: connection closed". The page server did not restart. With FOR SHARE it reached 3,900 MiB, and 72 failed. 64 sessions that read 256 rows of 128 kB stayed within the budget. All runs used a development build on a loaded machine.
- **Cause:** Not investigated.
- **Fix:** None yet.
- **Tests:** `tests/pageserver/regressions/test_wide_key_reads_exceed_memory_budget.py`, with 64 sessions for 4 s.
