# An undone nextval left is_called set

Found by a model that tested the fixes of sequences and past reads.

**Symptom.** After `setval(..., 50, false)` and an INSERT that failed on a duplicate key, the sequence showed 49 and `is_called`.

**Cause.** The duplicate was found after a later row's `nextval` had allocated a range. The value went back to the node, but the log's state cannot go back.

**Fix.** Pending duplicate checks run before each allocation.

**Cost.** At most one round trip for each new range. Counted.

**Test.** `tests/transactions/regressions/test_undone_nextval_appears_called.py`, which fails on ddf9c8c.
