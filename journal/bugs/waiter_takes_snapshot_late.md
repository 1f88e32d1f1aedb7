# waiter_takes_snapshot_late

- **Found by:** The control of `test_escalated_wait_hits_new_row.py`, which failed on a busy machine.
- **Symptom:** A DELETE or UPDATE by key waited for a transaction that then deleted the row, inserted the key again and committed at once. It changed the new row.
- **Cause:** Such a statement locks its key without a snapshot. The deletion ended its wait, and only then did it ask for a position, which the commit could precede. A speculation or an increment ran again from its start, with the same result.
- **Fix:** The reply `KeyInTransition` has a position from the start of the wait, which becomes the snapshot. A speculation validates its reads after 10 ms of a wait, and ends at that position instead of running again. An increment has no snapshot, so it stops waiting at a deletion, and after 0.1 s, before the wait shows as a lock wait.
- **Rejected:** Ending every speculation that waits for long. The waiters of a hot row would lose the hand-over. It was [adopted later](hand_over_repeats_waiter.md), and replaced the validation after 10 ms.
- **Cost:** A lock by key in a speculation without the cache always requests a position, in parallel. An increment falls back to an exclusive lock after 0.1 s instead of 1 s, so a hot row recovers later from an exclusive holder. With 160 clients on one row, the second with a 0.3 s lock ran at 5 to 32% of the one before, against 66 to 91% earlier, and the next had recovered (three runs each, development build, busy machine).
- **Test:** `tests/transactions/regressions/test_waiter_takes_snapshot_late.py` pauses the waiter's node during the commit. 16 of those 18 cases failed before.
