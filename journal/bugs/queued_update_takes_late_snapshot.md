# A queued UPDATE took its snapshot late

Found by a model that tested the fixes of hot-row queues.

**Symptom.** Of twelve waiters for one row, the last four read a price that the holder had committed during their wait.

**Cause.** Since d5487c5c, an UPDATE that had already read could wait in the gateway, and ran again with a new snapshot.

**Fix.** That commit is undone.

**Cost.** `function_call_overflows_row_queue` and `converted_increment_overflows_row_queue` are open again.

**Test.** `tests/transactions/regressions/test_queued_update_takes_late_snapshot.py`, which fails on 99d5f002.
