# nowait_sees_released_lock

- **Found by:** A model that tested the page servers.
- **Symptom:** In REPEATABLE READ, NOWAIT failed and SKIP LOCKED omitted a row whose holder had committed.
- **Cause:** The owner had to reach only the position of the transaction's snapshot.
- **Fix:** A refused request is repeated at the position that was fetched beside it, if that is newer.
- **Cost:** A second request for a row that is really locked, whenever the log has advanced since the last known position (counted).
- **Tests:** `tests/transactions/regressions/test_nowait_sees_released_lock.py`.
