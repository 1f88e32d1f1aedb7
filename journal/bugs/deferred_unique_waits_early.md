# A deferred unique constraint waited at the write

Found by a model that tested transactions. Two transactions that used the same temporary values deadlocked.

**Cause.** Writing or deleting an entry waited for the lock on its values.

**Fix.** A write takes that lock only if it is free, and otherwise leaves it to the check when the constraint is due. A deletion
locks only its own entry, which the check waits for.

**Cost.** A write of such an entry ends its speculation. A check that is due makes one more request for each entry with the
values.

**Test.** `tests/indexes/regressions/test_deferred_unique_waits_early.py` fails on a0916a8 and passes now. `tests/transactions/test_lock_footprint.py`
checks the waits at the commit.
