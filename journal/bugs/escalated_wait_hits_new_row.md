# escalated_wait_hits_new_row

- **Found by:** A model that tested the page servers.
- **Symptom:** A DELETE that waited behind a bulk transaction removed a new row with the same key.
- **Cause:** A deletion failed only the waiters in the queue of its row, and not those behind a range lock.
- **Fix:** The waiters that need a stable key are indexed by key, whichever queue they are in. A commit that follows the deletion at once was [another bug](waiter_takes_snapshot_late.md).
- **Cost:** One index entry for each such waiter. Not measured.
- **Tests:** `tests/transactions/regressions/test_escalated_wait_hits_new_row.py`, `wait_for_a_stable_key_ends_behind_an_escalated_lock_too`.
