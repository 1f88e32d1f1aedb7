# ended_speculation_overflows_row_queue

- **Found by:** A model that tested the fixes of lock waits, sequences and the gateway.
- **Symptom:** Autocommit calls that decrement one product's stock failed with 40001.
- **Cause:** Two fixes ended the speculation earlier in the function, so the gateway applied its limit for transaction blocks at the hot row. One renewed a sequence's range after a foreign key check. The other ended a [long wait for another row](hand_over_repeats_waiter.md).
- **Fix:** The first is undone, which reopens that part of [implicit_lock_keeps_sequence_range](implicit_lock_keeps_sequence_range.md). A batch whose wait has expired is exempt from the limit.
- **Cost:** Such a batch waits for the hot row with its backend, under an exclusive lock. It had that backend during its first wait too. `max_row_waiters` still applies. Not measured.
- **Second fix:** One of 800 calls still got 40001, in one of over 30 runs. A trace did not catch that call. By reading, the exempt batches counted against the limit, so it refused any batch in its third attempt. They no longer count, and a batch that has speculated has a [higher limit](converted_increment_overflows_row_queue.md). `test_more_waiters_than_the_limit_for_blocks` and the unit tests of `row_queues.rs` show both causes deterministically.
- **Test:** `tests/sessions/regressions/test_ended_speculation_overflows_row_queue.py`.
