# late_release_frees_relocked_row

- **Found by:** A model that tested client histories under faults.
- **Symptom:** After a ROLLBACK TO during a partition, two writers of one row committed.
- **Cause:** The repeated lock request was granted through the earlier request's lock, which the delayed release then removed.
- **Fix:** The owner records the last request that relies on each lock, and a release that does not cover that request leaves the lock.
- **Cost:** One hash entry for each row that a transaction locks twice. Not measured.
- **Tests:** `tests/transactions/regressions/test_late_release_frees_relocked_row.py`, `late_release_keeps_a_row_that_was_locked_again`.
