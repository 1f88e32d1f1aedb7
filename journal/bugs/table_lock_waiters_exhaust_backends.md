# table_lock_waiters_exhaust_backends

- **Found by:** A model that fixed [the same for row locks](two_hot_rows_exhaust_backends.md).
- **Symptom:** With `max_backends = 10` and 20 waiters of a table lock or an advisory lock, `SELECT 1` timed out in the queue.
- **Cause:** These waits are inside PostgreSQL, so the gateway's budget does not see them.
- **Fix:** The wait reporter applies the same budget (`waits/eviction.rs`), and counts the backends that wait for rows or storage too. The evicted backend raises 40001 in the interrupt hook. The fix is from eb8734ee, which is [unreleased](../decisions/unreleased-work.md).
- **Rejected:** Evicting at once would give 40001 to readers behind any short ALTER TABLE on a busy node. So the lock must have had the same first waiter for 3 s, and the pool must be unable to grow.
- **Cost:** Behind a longer lock, the waiters beyond three quarters of `max_backends` now fail, where they used to wait for up to `max_queue_wait_ms`. Each lock keeps its first waiter, so waiters for as many different locks can still take every backend.
- **Tests:** `tests/ddl/regressions/test_table_lock_waiters_exhaust_backends.py`.
