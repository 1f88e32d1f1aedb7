# converted_increment_overflows_row_queue

- **Found by:** A model that tested the fixes of isolation and row locks.
- **Symptom:** An autocommit function that increments one hot row and then updates another failed with 40001.
- **Cause:** A batch can wait in the gateway for only one row. At the other it met the limit for transaction blocks. So did a third attempt, which cannot be discarded. A trace of three runs showed 101 requests of the first kind and 18 of the second.
- **Failed:** [Removing the limit](function_call_overflows_row_queue.md) outside blocks.
- **Fix:** A batch that has speculated may also wait with its backend while such waiters, of all rows, take less than three quarters of `max_backends`. The gateway's queue keeps these two kinds well below that. With one hot row, the rest of the backends stay free for the statement that unblocks them; [with several they may not](two_hot_rows_exhaust_backends.md).
- **Cost:** A hot row can take more backends on a node with many clients, so other clients can wait for the pool to grow. Not measured.
- **Origin:** A regression of the fix of `increment_as_mutex_deadlocks`. Without increments, 2 of 16 runs had one such error.
- **Test:** `tests/sessions/regressions/test_converted_increment_overflows_row_queue.py`.
