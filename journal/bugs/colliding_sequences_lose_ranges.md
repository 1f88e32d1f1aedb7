# colliding_sequences_lose_ranges

- **Found by:** A model that tested the system under stress.
- **Symptom:** Two sequences whose OIDs differed by 16,381 discarded each other's cached values at every call.
- **Cause:** The table of ranges was direct-mapped.
- **Fix:** Each of 1,021 slots holds 16 sequences, and a 17th evicts the oldest range.
- **Cost:** A call compares up to 16 ids.
- **Tests:** `tests/transactions/regressions/test_colliding_sequences_lose_ranges.py`.
