# xmax_ignores_lock_of_own_row

- **Found by:** A model that tested the fixes of the executor.
- **Symptom:** `xmax` was 0 for a row that the transaction had written and locked.
- **Cause:** Such a lock needs no request, so nothing recorded it.
- **Fix:** It annotates the write, and an update passes it on.
- **Cost:** One more entry in the write set for each such row. Not measured.
- **Superseded:** This read now fails with 0A000. See [xmax_forgets_released_lock](xmax_forgets_released_lock.md), whose test covers it.
