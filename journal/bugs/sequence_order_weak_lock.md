# Sequence values did not ascend under SHARE UPDATE EXCLUSIVE

- **Found by** a model that tested DDL.
- **Symptom.** Successive holders of the lock got 1512, 2024 and 1513.
- **Cause.** Only locks that exclude the writers of a stored table made `nextval` take a new range.
- **Fix.** Every lock that is taken on all nodes does.
- **Cost.** By count, one more range for each such lock that is followed by `nextval`.
- **Test.** `tests/transactions/regressions/test_sequence_order_weak_lock.py`.
