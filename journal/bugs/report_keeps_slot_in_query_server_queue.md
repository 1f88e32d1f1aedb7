# report_keeps_slot_in_query_server_queue

- **Status:** Fixed.
- **Found by:** A model that [reviewed the reports](../decisions/review-of-reports.md).
- **Mechanism:** The slots of local reports.
- **Symptom:** A function that had used 0.1 s of CPU time and then waited for a busy query server kept its slot, so local reports failed with 40001 on an idle node.
- **Cause:** A wait for storage extends the lease, and the wait for a query server is one.
- **Fix:** A report leaves its queue before it sends a statement to a query server.
- **Tests:** `test_report_that_waits_for_a_query_server_holds_no_slot` in `tests/analytics/test_report_queues.py`.
