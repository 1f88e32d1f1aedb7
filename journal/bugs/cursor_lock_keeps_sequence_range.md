# nextval descended after a cursor's second lock

Found by a model that tested the fixes of sequences.

**Symptom.** After the second FETCH of a FOR UPDATE cursor, `nextval` gave 52 although the row's previous holder had got 83.

**Cause.** Row locks renew a range once for each command id, which FETCH does not advance.

**Fix.** The end of each run of a statement with row marks also ends that command's renewal.

**Cost.** By count, one more range for each such FETCH that a `nextval` follows.

**Test.** `tests/transactions/regressions/test_cursor_lock_keeps_sequence_range.py`, which fails without the fix.
