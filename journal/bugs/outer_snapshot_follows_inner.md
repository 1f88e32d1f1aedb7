# outer_snapshot_follows_inner

- **Found by:** A model that tested server-side SQL.
- **Symptom:** A query saw a row that an UPDATE in its function had missed earlier.
- **Cause:** The lock request for an absent key left neither a lock nor a position, so the enclosing snapshot got a later one.
- **Fix:** Inside another query, or among a rule's actions, the scan then reads the key at its snapshot, which fixes the enclosing ones.
- **Cost:** One more read, which also ends the use of the row cache in a speculation. Counted.
- **Test:** `tests/transactions/regressions/test_outer_snapshot_follows_inner.py`.
