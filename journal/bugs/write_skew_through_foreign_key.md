# write_skew_through_foreign_key

- **Found by:** A model that tested the core under faults and overload.
- **Symptom:** Write skew committed if one side of it was read by a foreign key trigger after any other commit.
- **Cause:** Those triggers take a new snapshot, and only reads at the transaction's position were tracked.
- **Fix:** Reads at the position of any later snapshot are tracked too, and validated from the first such position of their table. Validating them from the transaction's position would fail each ADD CHECK that has waited for a writer.
- **Failed first:** Validating the scan of VALIDATE CONSTRAINT too gave 40001 on a busy table. It now counts only after a rollback to a savepoint.
- **Cost:** At most one more validation request for each such table, and 40001 if those rows change. Counted from the code.
- **Test:** `tests/transactions/regressions/test_write_skew_through_foreign_key.py`.
