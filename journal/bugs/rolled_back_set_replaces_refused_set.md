# rolled_back_set_replaces_refused_set

- **Found by:** A model that tested the fixes of pooled sessions.
- **Symptom:** After a refused `SET ROLE`, another one in a block that rolled back let the next query run under the previous role.
- **Cause:** A replacement became final at the next ReadyForQuery, even inside a block, and a repetition at once.
- **Fix:** Both keep their entry, with the transaction's nesting level, until the commit. The abort of that level restores it. The gateway does the same for a block that it ends or fails itself.
- **Cost:** A client whose repetition of a possible change fails with an ordinary error, and that continues with another statement, loses its connection.
- **Tests:** `tests/sessions/regressions/test_rolled_back_set_replaces_refused_set.py`.
