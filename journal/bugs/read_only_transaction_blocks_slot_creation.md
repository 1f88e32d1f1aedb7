# read_only_transaction_blocks_slot_creation

- **Found by:** A model that tested the change feed.
- **Symptom:** Creating a slot waited for a READ ONLY transaction that had read `pg_sequences`.
- **Cause:** The database's barrier takes every holder of a lock that conflicts with SHARE for a writer. A reader of a sequence holds ROW EXCLUSIVE.
- **Fix:** The barrier leaves out sequences. It also skips a holder of ROW EXCLUSIVE that has written no row, as after EXPLAIN or PREPARE: a transaction sets a mark in shared memory before it first reads the publications, and a block passes that mark to its slot when it detaches. The barriers of single published tables remain only before cluster version 5. The holder of a stronger lock is awaited only if it has that mark, a transaction id, the lock under which a node applies another's DDL, or ACCESS EXCLUSIVE, for which PostgreSQL waits too.
- **Cost:** One catalog lookup for each locked relation when a slot is created, and one atomic store for each writing transaction.
- **Tests:** `tests/feed/regressions/test_read_only_transaction_blocks_slot_creation.py`.
