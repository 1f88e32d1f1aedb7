# next_wait_is_listed_early

- **Found by:** An intermittent failure of `test_snapshot_between_two_deferred_checks`.
- **Symptom:** `pg_blocking_pids` showed a transaction's second lock wait, and a snapshot from before that wait still saw a later commit.
- **Cause:** The listing read which transactions had a position for their wait, and then asked the lock owners. In between, the first wait ended and the second began.
- **Fix:** A transaction is listed only if it was exposed throughout the request to the owners.
- **Test:** `tests/transactions/regressions/test_next_wait_is_listed_early.py`, which failed in two of three runs before.
