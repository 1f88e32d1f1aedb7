# exit_on_error_crosses_sessions

- **Found by:** A model that tested clients.
- **Symptom:** After one session's `SET exit_on_error = on`, another session of the pool showed `on`, and its next error closed its connection.
- **Cause:** A pooled backend makes errors fatal between batches by saving and restoring `ExitOnAnyError`, which is that parameter's variable, and it switches the settings in between.
- **Fix:** The parameter has a variable of its own in a pooled backend, and `ExitOnAnyError` is derived from both.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_exit_on_error_crosses_sessions.py`.
