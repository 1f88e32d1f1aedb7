# fetch_hides_refused_set

- **Status:** Open.
- **Found by:** A model that fixed [`unfetched_cursor_ends_session`](unfetched_cursor_ends_session.md).
- **Symptom:** An outage fails the FETCH of a cursor's second row, whose evaluation would have changed the role. After COMMIT, the next query runs under the previous role.
- **Cause:** A failure records only the cursors that have not started, and only for a refused Execute, FETCH or MOVE. By reading, a function that fetches from a cursor is missed too. That case counted for an unstarted cursor until the fix above.
- **Fix:** None was built. Recording started cursors would end the session of an ordinary cursor whose DECLARE shared its message with a SET, because a portal has the text of the whole message. The check would first need the DECLARE's own text.
- **Tests:** `tests/sessions/regressions/test_fetch_hides_refused_set.py`, expected to fail.
