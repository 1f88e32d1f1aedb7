# bulk_do_nothing_locks_skipped_rows

- **Found by:** A model that tested the core under faults and overload.
- **Symptom:** After an INSERT ... ON CONFLICT DO NOTHING of 60,000 rows, SKIP LOCKED omitted 50 of the 600 skipped rows.
- **Cause:** The statement locks a batch and releases that request if some keys exist. If the request had triggered an escalation, the range lock kept its rows.
- **Fix:** An escalated lock keeps the request numbers of at least its last 24,576 rows, and any release unlocks those that only its requests rely on. That exceeds a batch (2,048 rows) and the pending insert checks (16,384).
- **Rejected:** Request numbers for all rows would halve the number of keys for which a lock stays exact.
- **Cost:** By count, up to 1.6 MB for each escalated lock, from memory that key hashes do not need, and one more hash-table insert for each escalated row. Not measured. Once key hashes fill their share of memory, skipped rows can stay locked, as does every row of a lock without hashes.
- **Tests:** `tests/transactions/regressions/test_bulk_do_nothing_locks_skipped_rows.py`, `crates/pageserver/tests/locks.rs`.
