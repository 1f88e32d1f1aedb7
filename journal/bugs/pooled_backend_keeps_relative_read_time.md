# A connection option `read_time=now` gave a stale answer

- **Found by:** A model that reviewed undo and branches. It was never released.
- **Mechanism:** [Undo by time](../decisions/undo-by-time.md).
- **Symptom:** A new session with that option read the position of an earlier session.
- **Cause:** A backend resolves its options once, and then serves every session with the same options.
- **Fix:** A connection option must be an absolute time.
- **Tests:** `test_invalid_read_time_is_refused` in `tests/operations/test_undo.py`.
