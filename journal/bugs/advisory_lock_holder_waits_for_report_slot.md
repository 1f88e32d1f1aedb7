# advisory_lock_holder_waits_for_report_slot

- **Status:** Fixed.
- **Found by:** A model that [reviewed the reports](../decisions/review-of-reports.md).
- **Mechanism:** The slots of local reports.
- **Symptom:** A slow `SELECT` under an advisory lock paused and failed with 40001, while a session of another node waited for that lock.
- **Cause:** The report looked only for waiters on its own node.
- **Fix:** The holder of an advisory lock never pauses.
- **Tests:** `test_advisory_lock_holder_does_not_wait_for_a_slot` in `tests/analytics/test_report_queues.py`.
