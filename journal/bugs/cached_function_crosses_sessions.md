# cached_function_crosses_sessions

- **Found by:** A model that tested the gateway.
- **Symptom:** A new connection got another's variable types, time zone and folded values.
- **Cause:** A caller's SET clause was ignored, `'now'` was searched in the text without lexing, and only settings and the role counted as inputs of a folded function.
- **Fix:** Each function is tied to the user and the SET clauses of its last call. The input functions of the time types report relative literals. For folded functions see `bugs/reused_executor_keeps_constants.md`.
- **Cost:** A hash look-up for each function look-up, and a scan of each time literal. Not measured.
- **Tests:** `tests/sessions/regressions/test_cached_function_crosses_sessions.py`, "relative time in an inlined function" in `tests/sessions/test_session_isolation.py`.
