# increment_waits_for_mark_without_lock

- **Found by:** A model that read the compute node's half of lock-free commits, and then timed increments beside a block that had rolled back to a savepoint.
- **Mechanism:** Lock-free commits
- **Symptom:** Each increment of a row that nobody locked took 1.01 s, for as long as another transaction stayed open.
- **Cause:** Only a transaction's end removes its marks, and the gateway took each mark for a lock. By reading, the same holds for a row that SKIP LOCKED has skipped, and for a collision in the bit set of a transaction with over 4,096 row locks.
- **Fix:** After each wait of 100 ms the gateway probes the owners of the incremented rows. If nobody locks them, it submits once more without a wait, and then runs the batch with locks.
- **Cost:** A probe and its release every 100 ms for each waiting commit. Such an increment still waits for the first 100 ms.
- **Test:** `test_increment_stops_waiting_for_a_mark_without_a_lock` in `tests/transactions/test_lock_free_commits.py`.
