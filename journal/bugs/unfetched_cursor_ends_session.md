# unfetched_cursor_ends_session

- **Found by:** A model that tested the fixes of refused statements.
- **Symptom:** An outage fails an unrelated query in a block with a declared, unfetched cursor. After ROLLBACK TO or COMMIT, the next statement gets FATAL 40001, if the DECLARE's message also had a SET or its query calls a function with unknown dynamic SQL.
- **Cause:** A failure recorded every portal that had not started, with the text of its whole message. That was the fix of [`skipped_execute_hides_refused_set`](skipped_execute_hides_refused_set.md), a worse bug.
- **Fix:** The failure keeps the named portals by name. One counts once a refused Execute names it, and all do once a refused text has FETCH or MOVE. The unnamed portal, a name that is not ASCII, and portals beyond 1,024 or 1 MB count at once, as before.
- **Rejected:** Skipping the portals of DECLARE, because an Execute can name one.
- **Elsewhere:** `SAVEPOINT s; SET ROLE b; ROLLBACK TO s`, a refusal and then COMMIT also ended the session. `assignments.rs` now keeps the assignments by nesting level, and drops those that ROLLBACK TO undoes.
- **Later:** The search for FETCH and MOVE missed functions. The fix of [`fetch_hides_refused_set`](fetch_hides_refused_set.md) replaced it.
- **Regression:** Yes, of 4afe9347. No release had it.
- **Tests:** `tests/sessions/regressions/test_unfetched_cursor_ends_session.py`, and `test_skipped_execute_hides_refused_set.py` for Execute, FETCH and savepoints.
