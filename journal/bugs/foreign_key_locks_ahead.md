# foreign_key_locks_ahead

- **Found by:** The project's own documents listed it as a difference from PostgreSQL.
- **Symptom:** While one trigger waited, the parents of later inserted rows, or the children of later deleted ones, were already locked.
- **Cause:** Each constraint locked its batch without regard to the triggers in between.
- **Fix:** A batch covers consecutive trigger events only. For inserts it locks the parents of all constraints or of none, and ends at the first row with any other trigger. A cascade locks ahead only if it is the table's one AFTER DELETE trigger.
- **Cost:** A table with a user's AFTER row trigger or a foreign key to a secondary index checks each row with its own request, and so does a cascade from a table with several foreign keys to it. Counted.
- **Test:** `tests/transactions/regressions/test_foreign_key_locks_ahead.py`, which failed before the fix.
