# Upserts and DELETEs of one row deadlocked

Found by a model that tested transactions. Single statements on one row, found by a unique column, failed with 40P01.

**Cause.** An upsert locked the index entry and then the row, and a DELETE did the opposite.

**Fix.** `index/conflicts.rs` holds no lock while it waits, and the executor locks the row that it finds. It also releases the
absent keys of a row that another index makes it skip.

**Cost.** An upsert that updates through a secondary index takes about five round trips instead of two, and ends its speculation.
Counted from the code.

**Test.** `tests/transactions/regressions/test_upsert_false_deadlock.py` fails on a0916a8 and passes now. `tests/transactions/test_lock_footprint.py` has
the skipped row, a wait on a second index, and a row that stops conflicting.
