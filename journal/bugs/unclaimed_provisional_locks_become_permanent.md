# unclaimed_provisional_locks_become_permanent

- **Found by:** A model that tested the design.
- **Symptom:** Rows that a statement had locked ahead and never reached stayed locked once its transaction had taken 16,384 more locks.
- **Cause:** Such a lock was only revocable, and only until its slot was reused.
- **Fix:** Unclaimed locks are released when the outermost statement of a block ends, and before their slots are reused. The gateway sends the revocations that a conflict would cause, so no message between nodes changes. Keeping them revocable instead would have stopped the escalation of all later locks. A trigger that assigns NEW as a whole is no longer plain.
- **Cost:** One round trip after a statement that leaves such locks. Batches are smaller for a table with more than three unique indexes besides its primary key.
- **Tests:** `tests/transactions/regressions/test_unclaimed_provisional_locks_become_permanent.py`.
