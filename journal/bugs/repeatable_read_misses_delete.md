# REPEATABLE READ skipped a deleted row

Found by a model that tested transactions. `UPDATE steps SET id = id + 1` committed although another session had deleted one of
its rows after the snapshot.

**Cause.** The statement had moved another row to the deleted key, and `lock_version` took any own write of a key for a change of
the row.

**Fix.** It compares the row with the version that the transaction's first write of the key replaced. If that write was an insert,
and its check passes, the row was deleted or moved.

**Cost.** The insert checks run earlier in that case.

**Test.** `tests/transactions/regressions/test_repeatable_read_misses_delete.py` fails on a0916a8 and passes now. `tests/transactions/test_row_identity.py`
checks that a real duplicate still gives 23505.
