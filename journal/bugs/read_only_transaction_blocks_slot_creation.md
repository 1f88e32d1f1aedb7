# read_only_transaction_blocks_slot_creation

- **Found by:** A model that tested the change feed.
- **Symptom:** Creating a slot waited for a READ ONLY transaction that had read `pg_sequences`.
- **Cause:** The database's barrier takes every holder of a lock that conflicts with SHARE for a writer. A reader of a sequence holds ROW EXCLUSIVE.
- **Fix:** The barrier leaves out sequences. **Open:** it still waits after EXPLAIN or PREPARE of a write, a write of no rows, or LOCK TABLE. The lock table does not show whether a transaction has written rows, and no fix of that was tried.
- **Cost:** One catalog lookup for each locked relation when a slot is created.
- **Tests:** `tests/feed/regressions/test_read_only_transaction_blocks_slot_creation.py`.
