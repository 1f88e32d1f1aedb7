# unfetched_cursor_ends_session

- **Status:** Open. It is a regression of 4afe9347; 39505730 keeps the session.
- **Found by:** A model that tested the fixes of refused statements.
- **Symptom:** An outage fails an unrelated query in a block with a declared, unfetched cursor. After ROLLBACK TO or COMMIT, the next statement gets FATAL 40001, if the DECLARE's message also had a SET or its query calls a function with unknown dynamic SQL.
- **Cause:** By reading, `list_unstarted_statements` records every portal that has not started, with the text of its whole message. That is the fix of [`skipped_execute_hides_refused_set`](skipped_execute_hides_refused_set.md), a worse bug.
- **Elsewhere:** `SAVEPOINT s; SET ROLE b; ROLLBACK TO s`, a refusal and then COMMIT also ended the session, in one run. `ASSIGNMENTS` keeps a SET that the client has rolled back.
- **Fix:** None was tried. Skipping the portals of DECLARE is inexact, because an Execute can name one. The exact rule records a portal only if a skipped Execute names it.
- **Tests:** `tests/sessions/regressions/test_unfetched_cursor_ends_session.py`, expected to fail.
