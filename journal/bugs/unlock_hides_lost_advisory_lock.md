# An unlock before COMMIT hid the loss of an advisory lock

Found by a model that tested client histories.

**Symptom.** A failover gave a lock to another session, which refunded a payment. The first holder wrote, unlocked and committed, so it was refunded twice.

**Cause.** The commit checked only the locks that the session still held.

**Fix.** An unlock in a transaction that has written checks the locks first. If they were lost, it still releases them, and the commit fails with 40001.
An error from the unlock itself could be caught, and would leave the lock held.

**Cost.** By count, one more request to the log for each unlock after a write.

**Test.** `tests/transactions/regressions/test_unlock_hides_lost_advisory_lock.py`, which fails on a0916a8.
