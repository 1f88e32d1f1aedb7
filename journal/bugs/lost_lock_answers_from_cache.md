# lost_lock_answers_from_cache

- **Found by:** A model that tested the core under faults and overload.
- **Symptom:** After a page server's crash, a transaction that had locked a row got its old version for a condition that only the new one met, or XX001.
- **Cause:** Cached versions and own writes were combined with a position at which another transaction had changed the row. Only lock requests and the commit checked the epochs.
- **Fix:** Each read position of a transaction with locks is checked against their epochs and its session, also a prefetched one. The statement gets the 40001 that the commit would have.
- **Cost:** No request. A transaction that only meant to read and roll back now fails too.
- **Test:** `tests/transactions/regressions/test_lost_lock_answers_from_cache.py`.
