# function_call_overflows_row_queue

- **Found by:** A model that tested the fixes of isolation and row locks.
- **Symptom:** Autocommit updates of a hot row failed with 40001 if they called a user's or an extension's function, or were in a WITH clause.
- **Cause:** The gateway applied its limit for transaction blocks to every batch that it could not repeat. Since [first_read_follows_wait](bug-first_read_follows_wait.md), such an UPDATE reads its row first, and so ends its speculation before the lock.
- **Fix:** The limit applies only to a batch that continues or begins a block. That alone would let these updates take all backends. So a speculation takes its ticket in the row's queue before it ends for a lock, and without a free ticket waits in the gateway.
- **Cost:** One more message to the gateway before such a lock; not measured. These updates still get no hand-over. Other batches that cannot be repeated, such as a DO, wait with their backends, and behind a long holder can take all of them, as in PostgreSQL. Before, they got 40001.
- **Test:** `tests/regressions/test_function_call_overflows_row_queue.py`.
