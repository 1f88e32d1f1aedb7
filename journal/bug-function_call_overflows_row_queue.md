# function_call_overflows_row_queue

- **Found by:** A model that tested the fixes of isolation and row locks.
- **Symptom:** Autocommit updates of a hot row failed with 40001 if they called a user's or an extension's function, or were in a WITH clause.
- **Cause:** The gateway applied its limit for transaction blocks to every batch that it could not repeat. Since [first_read_follows_wait](bug-first_read_follows_wait.md), such an UPDATE reads its row first, and so ends its speculation before the lock.
- **Partial fix:** Batches that have speculated get a [higher limit](bug-converted_increment_overflows_row_queue.md).
- **Open.** A subquery, a WITH clause or a stable or volatile function still gets 40001 beyond the higher limit. For a subquery or a function that is a regression of `first_read_follows_wait`'s fix, which stays because it removes a wrong answer. DO and several statements in one message do not speculate, and keep the limit for blocks.
- **Failed:** d5487c5c applied the limit only to blocks, and let such an UPDATE wait in the gateway. The tests passed. It was undone, because it caused `queued_update_takes_late_snapshot`, `unused_tickets_block_unlocked_row` and `autocommit_waiters_exhaust_backends`.
- **Failed:** ca91588f ignored immutable functions in `may_read_after`, and the three cases with a function passed. It was undone, because it caused [a wrong answer](bug-immutable_function_reads_after_row_wait.md). Ignoring only plain immutable functions in C is untried.
- **Test:** `tests/regressions/test_function_call_overflows_row_queue.py`.
