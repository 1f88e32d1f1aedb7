# waiting_upsert_repeats_function

- **Found by:** A model that tested the SQL fixes.
- **Symptom:** A function read a price, and its upsert visibly waited for a row. It stored the price that the holder committed afterwards.
- **Cause:** Only UPDATE, DELETE and locking reads continued after a long wait with outdated reads. An upsert failed the speculation, and the batch ran again.
- **Fix and cost:** Those of [hand_over_repeats_waiter](hand_over_repeats_waiter.md), which apply to every lock request.
- **Test:** `tests/transactions/regressions/test_waiting_upsert_repeats_function.py`.
