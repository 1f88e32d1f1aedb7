# load_refuses_forced_row_security

- **Found by:** A model that tested the late fixes.
- **Symptom:** `waterline load` fails with "COPY FROM not supported with row-level security" for a table with FORCE ROW LEVEL SECURITY, although its policy allows every row of the file. Only [the journal](load_ignores_forced_row_security.md) names this cost; the loading guide and the changelog do not.
- **Cause:** A task runs COPY as the owner, which no longer has `SECURITY_NOFORCE_RLS`, and PostgreSQL refuses COPY FROM under row security.
- **Proposed fix:** Insert the rows of such a table by INSERT, which checks the policies. Until then, name the limit and the remedy (NO FORCE during the load) in the guide and the changelog.
- **Regression:** Not against 39505730, which gives the same error. The load worked on later builds until 0ff461a6.
- **Tests:** `tests/operations/regressions/test_load_refuses_forced_row_security.py`.
