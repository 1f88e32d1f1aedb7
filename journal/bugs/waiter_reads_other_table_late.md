# waiter_reads_other_table_late

- **Found by:** A model that tested the fixes of lock waits, sequences and the gateway.
- **Symptom, cause, fix and cost:** Those of [first_read_follows_wait](first_read_follows_wait.md), which was found independently.
- **Test:** `tests/transactions/regressions/test_waiter_reads_other_table_late.py`.
