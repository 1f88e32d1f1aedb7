# fetch_hides_refused_set

- **Found by:** A model that fixed [`unfetched_cursor_ends_session`](unfetched_cursor_ends_session.md).
- **Symptom:** An outage fails the FETCH of a cursor's second row, whose evaluation would have changed the role. After COMMIT, the next query runs under the previous role.
- **Cause:** A failure recorded only the cursors that had not started, and only for a refused Execute, FETCH or MOVE. A function that fetches from a cursor was missed too. That case had counted for an unstarted cursor until the fix above.
- **Fix:** A failure records the source of each portal whose query could still run. If one of those queries may change a setting, so may each refused statement that reaches a FETCH or MOVE, and each refused Execute of a started portal. Of a message with a DECLARE, only the DECLAREs are checked, so a SET beside an ordinary cursor keeps the session.
- **Limits:** The check ignores which cursor a FETCH names.
- **Cost:** One pass over the portals at each such failure, and a second pass over the catalog's code if a cursor was open. Neither was measured.
- **Tests:** `tests/sessions/regressions/test_fetch_hides_refused_set.py`.
