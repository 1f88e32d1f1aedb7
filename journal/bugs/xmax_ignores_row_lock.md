# xmax_ignores_row_lock

- **Found by:** The project's own documents listed it as a difference from PostgreSQL.
- **Symptom:** `xmax` was 0 for a row that another transaction had locked, updated or deleted.
- **Cause:** Rows do not store their locks.
- **Fix:** Reading `xmax` asks the lock's owner, without waiting. Another transaction has no id that is valid on this node, so it shows as 2.
- **Cost:** One or two lock requests for each committed row whose `xmax` is read. Such a statement has no parallel workers and, unless it is an upsert, no batches of locks. Counted.
- **Superseded:** This read now fails with 0A000. See [xmax_forgets_released_lock](xmax_forgets_released_lock.md), whose test covers it.
