# The waiters of a table lock take every backend

- **Found** while fixing [the same for row locks](two_hot_rows_exhaust_backends.md).
- **Symptom.** With `max_backends = 10` and 20 waiters of a table lock or an advisory lock, `SELECT 1` times out in the queue.
- **Cause.** These waits are inside PostgreSQL, so the gateway's budget does not see them.
- **Fix.** The wait reporter applies the same budget (`waits/eviction.rs`). The evicted backend raises 40001 in the interrupt hook.
- **Rejected,** without a build.
  - Evicting at once would give 40001 to readers behind any short ALTER TABLE on a busy node. So the lock must have had the same first waiter for 3 s, and the pool must be unable to grow.
  - Limiting the backends that run one statement text needs no error. But waiters for one row would then keep that statement from all other rows.
  - The reserve backend would go to the next waiter of the same lock.
- **Cost.** Behind a longer lock, the waiters beyond three quarters of `max_backends` now fail, where they used to wait for up to `max_queue_wait_ms`.
- **Limit.** Each lock keeps its first waiter, so waiters for as many different locks can still take every backend.
- **Test.** `tests/ddl/regressions/test_table_lock_waiters_exhaust_backends.py`.
