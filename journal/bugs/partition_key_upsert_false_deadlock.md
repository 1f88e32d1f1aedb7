# partition_key_upsert_false_deadlock

- **Found by:** A model that tested the SQL fixes.
- **Symptom:** An upsert through a partitioned table, of a column that only the partition's index makes unique, deadlocked with a holder of FOR KEY SHARE that then updated the row.
- **Cause:** The search for a conflict took the parent's weaker lock mode, and held it while PostgreSQL requested the partition's.
- **Fix:** In a partition with a second unique index, an upsert through the parent searches without locking the existing row, as it does for other arbiters.
- **Cost:** Such an upsert ends its speculation, and takes two more requests for an existing row. Counted from the code, not measured.
- **Test:** `tests/transactions/regressions/test_partition_key_upsert_false_deadlock.py`.
