# lock_holder_waits_for_paused_workers

- **Status:** Fixed.
- **Found by:** A model that [reviewed the reports](../decisions/review-of-reports.md).
- **Mechanism:** The slots of local reports.
- **Symptom:** An `INSERT`, or a transaction with a row lock, failed with 40001 if one of its functions ran a parallel query while all slots were in use.
- **Cause:** Workers read their leader's exemption, which it published only for an outermost parallel query.
- **Fix:** The leader publishes it before every parallel query.
- **Tests:** `test_workers_of_a_function_in_a_lock_holder_do_not_wait_for_a_slot` in `tests/analytics/test_report_queues.py`.
