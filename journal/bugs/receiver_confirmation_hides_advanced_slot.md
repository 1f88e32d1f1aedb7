# receiver_confirmation_hides_advanced_slot

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Another client advanced the slot while the worker was down, and the worker then paused for a second as `pg_recvlogical` connected. The cutover succeeded without the skipped row.
- **Cause:** `check_receiver_log` compared a connection's start with the highest confirmation in the log, including those of that same connection. Only a poll before its first confirmation could see the gap.
- **Fix:** The start is compared with the header's first line, which only `open_log` writes, after it has checked the previous connection. A rewind of the log saves its confirmations in a second line.
- **Cost:** None.
- **Tests:** `tests/operations/regressions/test_receiver_confirmation_hides_advanced_slot.py`. No test in CI reaches the rewind, which takes minutes.
