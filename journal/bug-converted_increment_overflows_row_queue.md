# converted_increment_overflows_row_queue

- **Found by:** A model that tested the fixes of isolation and row locks.
- **Symptom:** An autocommit function that increments one hot row and then updates another failed with 40001.
- **Cause:** A batch can wait in the gateway for only one row. At the other it met the limit for transaction blocks.
- **Fix:** That limit [applies only to blocks](bug-function_call_overflows_row_queue.md).
- **Cost:** The batch waits for the other row with its backend. Not measured.
- **Test:** `tests/regressions/test_converted_increment_overflows_row_queue.py`.
