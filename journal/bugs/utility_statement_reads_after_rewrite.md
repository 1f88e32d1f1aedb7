# utility_statement_reads_after_rewrite

- **Found by:** A model that tested the fixes of snapshots.
- **Symptom:** A stable function in a default of COPY FROM, in an argument of EXECUTE or in a REFRESH reads a value that was committed during its lock wait, if that table was also rewritten.
- **Cause:** Read, not confirmed: `snapshot::is_in_nested_query` recognizes only DO and CALL among the utility statements.
- **Fix:** Open, and not tried. Every query that a function runs is nested.
- **Cost:** None yet.
- **Tests:** `tests/transactions/regressions/test_utility_statement_reads_after_rewrite.py`.
