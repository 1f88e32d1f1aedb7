# batched_insert_hides_serialization_failure

- **Found by:** A model that tested transactions.
- **Symptom:** The second of two SERIALIZABLE transactions that inserted the same two rows got 23505 instead of 40001.
- **Cause:** A duplicate that a held lock revealed was reported without `check_concurrent_insert`.
- **Fix:** That report checks too, and a batch no longer holds existing keys.
- **Cost:** None.
- **Tests:** `tests/transactions/regressions/test_batched_insert_hides_serialization_failure.py`.
