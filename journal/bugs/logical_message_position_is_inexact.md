# logical_message_position_is_inexact

- **Found by:** A model that tested the documented caveats.
- **Symptom:** A transactional `pg_logical_emit_message` returns a lower bound instead of the position under which the feed delivers the message.
- **Cause:** Only the commit assigns positions.
- **Fix:** **Open**; nothing was built. A unique position at the call needs a log record for each message, and would be below the positions of the transaction's earlier changes, by which consumers resume.
- **Cost:** None.
- **Tests:** `tests/feed/regressions/test_logical_message_position_is_inexact.py`.
