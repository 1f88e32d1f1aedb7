# transaction_timeout_ends_other_session

- **Found by:** A model that tested the gateway.
- **Symptom:** One session's `transaction_timeout` ended other sessions with 25P04.
- **Cause:** A timer that fired during the commit left its flag for the next batch.
- **Fix:** Outside a transaction the backend clears the timers and flags of both transaction timeouts. One with a pending SIGTERM says so in its completion, and serves no other session.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_transaction_timeout_ends_other_session.py`, `test_transaction_timeout_after_the_last_check_for_interrupts_ends_no_backend`.
