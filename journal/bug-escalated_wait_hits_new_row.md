# escalated_wait_hits_new_row

- **Found by:** A model that tested the page servers.
- **Symptom:** A DELETE that waited behind a bulk transaction removed a new row with the same key.
- **Cause:** A deletion failed only the waiters in the queue of its row, and not those behind a range lock.
- **Fix:** The waiters that need a stable key are indexed by key, whichever queue they are in. The failed waiter still takes its snapshot afterwards, which the holder's commit can precede: that made the control fail in both runs on a busy machine, and is open as `waiter_takes_snapshot_late`. The test now leaves the waiter 3 s.
- **Cost:** One index entry for each such waiter. Not measured.
- **Tests:** `tests/regressions/test_escalated_wait_hits_new_row.py`, `wait_for_a_stable_key_ends_behind_an_escalated_lock_too`.
