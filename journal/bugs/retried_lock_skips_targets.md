# retried_lock_skips_targets

- **Found by:** A model that tested the page servers.
- **Symptom:** After a failover, SERIALIZABLE committed a cycle.
- **Cause:** A resent request with more targets took over the queued first attempt, and was answered for that attempt's targets only. A late copy of a duplicate probe could replace the real request in the same way.
- **Fix:** A request that differs from the queued one replaces it. The client rejects a reply with another number of versions. An insert check that finds a duplicate releases its locks only if it is still the last attempt.
- **Cost:** A retry with other targets queues anew.
- **Tests:** `tests/transactions/regressions/test_retried_lock_skips_targets.py`, `retry_with_other_targets_locks_them`, `late_probe_does_not_answer_the_lock_request_that_followed_it`, `late_duplicate_report_keeps_the_locks_of_a_retry`.
