# stale_supervisor_ends_successors_term

- **Found by:** A model that read the election of background workers, and then paused a node between its two steps.
- **Mechanism:** Unique background workers
- **Symptom:** A library's workers commit nothing on any node, until the node that runs them restarts. Each commit fails with "was replaced".
- **Cause:** A candidate took the lock and updated the term row in two transactions. If it lost the lock in between, it still updated the row, after its successor. It then noticed the loss and stopped, while the successor kept the lock with an outdated number.
- **Fix:** The commit that updates the row requires the lock.
- **Test:** `test_lost_lock_begins_no_term` in `tests/extensions/test_unique_workers.py`.
