# Batched deletes by ctid deadlocked

Found by a model that tested application frameworks and connectors.

**Symptom.** Workers with the same `DELETE ... WHERE ctid IN (SELECT ... LIMIT n)` got 40P01.

**Cause.** The plan locks rows in the order of their hashes, and each backend numbers its `ctid` values differently.

**Fix.** `hashtid` hashes the row's table and key.

**Cost.** None.

**Test.** `tests/transactions/regressions/test_batch_delete_by_ctid_deadlocks.py`, which fails on a0916a8.
