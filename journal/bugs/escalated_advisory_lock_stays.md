# escalated_advisory_lock_stays

- **Found by:** A model that tested the page servers.
- **Symptom:** 27,000 advisory locks of a committed transaction stayed held on other nodes.
- **Cause:** They had been merged into one range lock, which only a release of all its requests removes.
- **Fix:** The locks that stand for no row are never escalated.
- **Cost:** A page server keeps each advisory lock as a row lock. PostgreSQL's lock table bounds their number.
- **Tests:** `tests/transactions/regressions/test_escalated_advisory_lock_stays.py`, `object_locks_are_released_one_by_one_however_many_they_are`.
