# row_queue_ignores_transaction_timeout

- **Found by:** The work of eb8734ee, which is [unreleased](../decisions/unreleased-work.md).
- **Symptom:** A statement can wait for a locked row for several times its `transaction_timeout`, and then commit.
- **Cause:** That timeout does not count the time in the gateway's queue.
- **Fix:** The timeout runs from the first attempt. It ends the session in the gateway's queues, and shortens the timer of a later attempt.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_row_queue_ignores_transaction_timeout.py`.
