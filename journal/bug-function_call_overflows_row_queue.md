# function_call_overflows_row_queue

- **Found by:** A model that tested the fixes of isolation and row locks.
- **Symptom:** Autocommit updates of a hot row failed with 40001 if they called a user's or an extension's function, or were in a WITH clause.
- **Cause:** The gateway applied its limit for transaction blocks to every batch that it could not repeat. Since [first_read_follows_wait](bug-first_read_follows_wait.md), such an UPDATE reads its row first, and so ends its speculation before the lock.
- **Open.** The case of a function is a regression of that fix, which stays because it removes a wrong answer.
- **Failed:** d5487c5c applied the limit only to blocks, and let such an UPDATE wait in the gateway. The tests passed. It was undone, because it caused `queued_update_takes_late_snapshot`, `unused_tickets_block_unlocked_row` and `autocommit_waiters_exhaust_backends`.
- **Not tried:** Ignoring immutable functions in `may_read_after` would restore the lock by key for those.
- **Test:** `tests/regressions/test_function_call_overflows_row_queue.py`.
