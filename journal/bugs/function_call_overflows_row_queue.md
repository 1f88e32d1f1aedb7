# function_call_overflows_row_queue

- **Found by:** A model that tested the fixes of isolation and row locks.
- **Symptom:** Autocommit updates of a hot row failed with 40001 if they called a user's or an extension's function, or were in a WITH clause.
- **Cause:** The gateway applied its limit for transaction blocks to every batch that it could not repeat. Since [first_read_follows_wait](first_read_follows_wait.md), such an UPDATE reads its row first, and so ends its speculation before the lock.
- **Partial fix:** Batches that have speculated get a [higher limit](converted_increment_overflows_row_queue.md).
- **Fix for functions:** With [wait epochs](../decisions/wait-epochs.md), an UPDATE that calls an immutable or stable function locks by key again, and queues in the gateway.
- **Open.** A subquery, a WITH clause or a volatile function still reads the row first. DO and several statements in one message do not speculate. These wait with their backends, and get 40001 beyond the node's limit.
- **Failed:** d5487c5c applied the limit only to blocks, and let such an UPDATE wait in the gateway. The tests passed. It was undone, because it caused `queued_update_takes_late_snapshot`, `unused_tickets_block_unlocked_row` and `autocommit_waiters_exhaust_backends`.
- **Failed:** ca91588f ignored immutable functions in `may_read_after`, and the three cases with a function passed. It was undone, because it caused [a wrong answer](immutable_function_reads_after_row_wait.md). Ignoring only plain immutable functions in C is untried.
- **Test:** `tests/sessions/regressions/test_function_call_overflows_row_queue.py`.
