# cursor_retry_ends_session

- **Found by:** A model that tested the late fixes.
- **Symptom:** A cursor's query calls a function with dynamic SQL from an unquoted argument. After an outage has skipped its Execute in a savepoint, or the COMMIT of its WITH HOLD block, even an unchanged retry ends the session with FATAL 40001. So does continuing after ROLLBACK TO without repeating a refused FETCH. Nothing is committed.
- **Cause:** Read, not traced. The refusal is recorded as `RESUMPTION`, whose text no retry matches.
- **Regression:** Yes, of the fixes of [fetch_hides_refused_set](fetch_hides_refused_set.md) and [failed_execute_hides_refused_set](failed_execute_hides_refused_set.md). They stay, because those bugs were worse.
- **Open:** No fix was tried. An Execute of the same portal, or the same DECLARE, should count as the repetition.
- **Tests:** `tests/sessions/regressions/test_cursor_retry_ends_session.py`, expected to fail.
