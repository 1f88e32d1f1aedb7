# ended_speculation_overflows_row_queue

- **Found by:** A model that tested the fixes of lock waits, sequences and the gateway.
- **Symptom:** Autocommit calls that decrement one product's stock failed with 40001.
- **Cause:** Two fixes ended the speculation earlier in the function, so the gateway applied its limit for transaction blocks at the hot row. One renewed a sequence's range after a foreign key check. The other ended a [long wait for another row](bug-hand_over_repeats_waiter.md).
- **Fix:** The first is undone, which reopens that part of [implicit_lock_keeps_sequence_range](bug-implicit_lock_keeps_sequence_range.md). A batch whose wait has expired is exempt from the limit.
- **Cost:** Such a batch waits for the hot row with its backend, under an exclusive lock. It had that backend during its first wait too. `max_row_waiters` still applies. Not measured.
- **Open:** After the fix, one of 800 calls that had waited for another row still got 40001, in one of over 30 runs. The cause is not traced.
- **Test:** `tests/regressions/test_ended_speculation_overflows_row_queue.py`.
