# row_queue_ignores_transaction_timeout

- **Found by:** The work of eb8734ee, which is [unreleased](../decisions/unreleased-work.md). Main has the bug too.
- **Symptom:** A statement can wait for a locked row for several times its `transaction_timeout`, and then commit.
- **Cause:** That timeout does not count the time in the gateway's queue.
- **Fix:** Open, and not tried in main.
- **Cost:** None yet.
- **Tests:** `tests/sessions/regressions/test_row_queue_ignores_transaction_timeout.py`.
