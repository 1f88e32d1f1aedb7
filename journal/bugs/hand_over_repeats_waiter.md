# hand_over_repeats_waiter

- **Found by:** A model that fixed [repeated_waiter_deletes_new_row](repeated_waiter_deletes_new_row.md), of which this is the remainder.
- **Symptom:** A function looked up a user by email and waited to update that row. It updated the row to which the holder then gave the email. A second UPDATE after the hand-over repeated it too, and so did an increment's wait that `pg_blocking_pids` had shown.
- **Cause:** A speculation continued through a wait of any length. Whatever failed it afterwards made the batch run again, with the holder's commit in its snapshot.
- **Fix:** A speculation's wait is not listed, and expires after 0.1 s behind one holder, or after 1 s. The transaction validates its reads, and [replaces that request](expired_wait_loses_queue_position.md) by a plain one. It keeps its ticket in the gateway's row queue. A request that is only slow does not expire, so cold reads and overload add no requests but one shared listing of waits each 50 ms.
- **Failed earlier:** Continuing from the start of the wait fixed the case without a hand-over, but cannot use an uncommitted row. That code is deleted, with the renewal of reads during a wait.
- **Also failed:** A plain timeout of 0.1 s. Once every waiter of a hot row had expired, the queue stayed too slow for the next ones: 130 updates a second instead of 556, in one of three runs.
- **Cost:** An expired wait takes two more requests, and gets no hand-over. A wait shows 0.1 s later, or 1 s later in a queue that advances. A queue that takes over 1 s without hand-overs could stay without them; that was not measured.
- **Test:** `tests/transactions/regressions/test_hand_over_repeats_waiter.py`.

Updates of one row a second: 96 clients on three nodes, 6 s with one exclusive lock of 0.3 s, development builds in alternation, at a
load average above 100. Increments recover slowly from that lock in both builds if requests are delayed. One run without delays was as slow.

| Update | `injected_delay_ms` | Before | After |
|---|---|---|---|
| Handed over | 0 | 1,334, 969, 1,016 | 1,166, 1,009, 1,009 |
| Handed over | 4 | 523, 484, 532 | 497, 498, 527 |
| Increment | 0 | 15,022, 12,099, 14,484 | 11,611, 11,377, 2,371 |
| Increment | 4 | 2,427, 1,159, 1,954 | 1,625, 2,253, 3,612 |
