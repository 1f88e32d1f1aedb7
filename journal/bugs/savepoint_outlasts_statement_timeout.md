# savepoint_outlasts_statement_timeout

- **Found by:** A model that tested client histories.
- **Symptom:** With the page servers down, a statement in a savepoint ended 31 s after its start, under a timeout of 1 s.
- **Cause:** The rollback of each savepoint waited the whole retry timeout for the release of its locks, with interrupts held.
- **Fix:** Every partial release continues in the background after 1 s, or at once behind another that has. The transaction's next lock request or commit waits for it, and can be canceled.
- **Cost:** After a release that takes over 1 s, other transactions can still find the rows locked. One more allocation and timer for each release, counted.
- **Test:** `tests/sessions/regressions/test_savepoint_outlasts_statement_timeout.py`.
