# gin_search_reads_at_speculative_position

- **Found by:** A model, by reading the fix of [the same bug in other scans](open_scan_reads_at_speculative_position.md). It was reproduced on a cluster.
- **Mechanism:** Speculation, and [key ranges in the row cache](../decisions/range-replica.md).
- **Symptom:** A cursor over a GIN search in a function missed a row that another node had committed before the call, if the function read with `waterline.read_lsn` between two of its rows.
- **Cause:** The search has its own copy of the speculation's snapshot, which a read of the past did not raise to the validated position.
- **Fix:** The search raises its copy before each read of index entries.
- **Test:** `test_open_gin_search_continues_at_the_validated_position` in `tests/transactions/test_range_cache.py`.
