# unique_column_update_false_deadlock

- **Found by:** A model that tested server-side SQL.
- **Symptom:** An UPDATE or upsert of a unique column deadlocked with a holder of FOR KEY SHARE that then updated the row.
- **Cause:** It took the weaker mode with its scan, and held that while it waited for the stronger.
- **Fix:** An UPDATE that assigns a key column reads at its snapshot and locks once. Such an upsert takes the stronger mode at once, as in PostgreSQL.
- **Cost:** One more round trip for such an UPDATE, and no hand-over. Counted.
- **Test:** `tests/indexes/regressions/test_unique_column_update_false_deadlock.py`.
