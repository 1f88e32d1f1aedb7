# utility_statement_reads_after_rewrite

- **Found by:** A model that tested the fixes of snapshots.
- **Symptom:** A stable function in a default of COPY FROM, in an argument of EXECUTE or in a REFRESH reads a value that was committed during its lock wait, if that table was also rewritten.
- **Cause:** `snapshot::is_in_nested_query` recognized only DO and CALL, by the active portal. That also missed a deferred trigger.
- **Fix:** Every query that SPI or a SQL function runs is nested.
- **Cost:** One call of SPI for each step of an outermost query. Such a function gets 40001 if the rewrite has changed the format of the rows, as it does inside a query.
- **Tests:** `tests/transactions/regressions/test_utility_statement_reads_after_rewrite.py`.
