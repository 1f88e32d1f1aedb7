# converted_increment_overflows_row_queue

- **Found by:** A model that tested the fixes of isolation and row locks.
- **Symptom:** An autocommit function that increments one hot row and then updates another failed with 40001.
- **Cause:** A batch can wait in the gateway for only one row. At the other it met the limit for transaction blocks.
- **Open.** It is a regression of the fix of `increment_as_mutex_deadlocks`, which stays because that bug needed only six clients. The [failed fix](bug-function_call_overflows_row_queue.md) of a related bug covered it too.
- **Also without increments:** The finder's control got one such error in 2 of 16 runs, so it is now a second case of the bug. Whether earlier builds have that case is unknown.
- **Test:** `tests/regressions/test_converted_increment_overflows_row_queue.py`.
