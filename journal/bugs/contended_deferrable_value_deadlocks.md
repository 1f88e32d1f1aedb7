# contended_deferrable_value_deadlocks

- **Found by:** A model that tested the fixes of the executor.
- **Symptom:** An INSERT waited for its primary key while it held a later unique key, and the holder got 40P01.
- **Cause:** The checks shared a request with the deferrable value's lock. When that failed first, the granted checks stayed locked.
- **Fix:** Such a request releases its checks.
- **Cost:** One round trip after that conflict. Counted.
- **Test:** `tests/indexes/regressions/test_contended_deferrable_value_deadlocks.py`. It depends on the order of replies, and tries 20 keys.
