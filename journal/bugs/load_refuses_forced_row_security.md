# load_refuses_forced_row_security

- **Found by:** A model that tested the late fixes.
- **Symptom:** `waterline load` fails with "COPY FROM not supported with row-level security" for a table with FORCE ROW LEVEL SECURITY, although its policy allows every row of the file.
- **Cause:** A task runs COPY as the owner, which no longer has `SECURITY_NOFORCE_RLS`, and PostgreSQL refuses COPY FROM under row security.
- **Open:** Only INSERT checks the policies, and it needs COPY's rows in another relation. A task is a security-restricted operation, which can create no temporary table, and it would lose the line numbers of bad rows. Exempting the COPY and checking the policies in its WHERE clause would also exempt the defaults' queries, which was [the earlier bug](load_ignores_forced_row_security.md). The loading guide has the remedy.
- **Regression:** Not against 39505730, which gives the same error. The load worked on later builds until 0ff461a6.
- **Tests:** `tests/operations/regressions/test_load_refuses_forced_row_security.py`.
