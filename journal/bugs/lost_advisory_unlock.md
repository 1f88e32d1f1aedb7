# An advisory lock outlasted its unlock

- **Found by** a model that tested the core under faults.
- **Symptom.** After `pg_advisory_unlock` during a partition from the page servers, other sessions waited for the lock for as long
  as the session held another one.
- **Cause.** The release failed after 30 s, and nothing repeated it.
- **Fix.** The gateway repeats the release in the background until it succeeds. The session's later advisory locks wait for that,
  so a late release cannot free one of them.
- **Cost.** None without a fault. In a partition the unlock now returns after 2 s.
- **Test.** `tests/transactions/regressions/test_lost_advisory_unlock.py`.
