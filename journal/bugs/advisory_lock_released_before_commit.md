# An advisory lock ended before its holder's commit was decided

- **Found by** a model that tested client histories.
- **Symptom.** After SIGINT or a backend's crash, a payment was refunded twice under `pg_advisory_xact_lock`.
- **Cause.** The locks belong to a separate storage transaction, which released them at the page server. The log checks only the
  session and the epochs of a commit's locks.
- **Fix.** The gateway records which transaction's locks a commit requires, and delays their release until that commit is decided.
  A try also asks storage first, so one that is refused no longer holds the local lock and refuses another.
- **Cost.** No further request.
- **Test.** `tests/transactions/regressions/test_advisory_lock_released_before_commit.py`.
