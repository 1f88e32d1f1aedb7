# repeated_waiter_deletes_new_row

- **Found by:** A model that tested the fixes of the executor.
- **Symptom:** A DELETE by a unique key waited, and then deleted a row that the holder had inserted.
- **Cause:** The holder's commit failed the speculation, which ran again with a later snapshot.
- **Fix:** A lock on a row that was read ends the speculation unless it can be deferred. A lock by primary key that has waited 0.1 s continues from [the start of its wait](waiter_takes_snapshot_late.md) if the earlier reads have become outdated.
- **Superseded:** That second part missed hand-overs and upserts. Such a wait now [ends the speculation](hand_over_repeats_waiter.md).
- **Cost:** A validation before such a lock, and one after a long wait. Counted.
- **Test:** `tests/transactions/regressions/test_repeated_waiter_deletes_new_row.py`.
