# The waiters of a table lock take every backend (open)

- **Found** while fixing [the same for row locks](two_hot_rows_exhaust_backends.md).
- **Symptom.** With `max_backends = 10` and 20 waiters of a table lock or an advisory lock, `SELECT 1` times out in the queue.
- **Cause.** These waits are inside PostgreSQL, so the gateway's budget does not see them.
- **Rejected,** without a build. Evicting them like row waiters would give 40001 to readers behind any short ALTER TABLE on a busy node. They wait in turn and succeed today.
  A fix needs a minimum age of the wait, and a way to end it with 40001; the wait reporter can only give 40P01.
- **Workaround.** Set `lock_timeout` or `idle_in_transaction_session_timeout`.
- **Test.** `tests/ddl/regressions/test_table_lock_waiters_exhaust_backends.py`.
