# open_scan_reads_at_speculative_position

- **Found by:** A model that [reviewed the range cache](../decisions/review-of-range-replica.md), by reading. It was reproduced on a cluster.
- **Mechanism:** Speculation, and [key ranges in the row cache](../decisions/range-replica.md).
- **Symptom:** A cursor or loop in a function missed a commit that another node had acknowledged before the call, if the function read with `waterline.read_lsn` between two of its rows. It affected lists of keys, index scans and partly cached ranges.
- **Cause:** A speculation's snapshots have the cache's position, and after the validation the transaction raises every read to the validated one. A read of the past removes that floor and raises the snapshots instead, but an open scan has its own copy.
- **Fix:** Before each batch, a reader raises its snapshot and its scans if such a position was removed since its snapshot was resolved.
- **Tests:** `test_open_scan_continues_at_the_validated_position` in `tests/transactions/test_range_cache.py`.
