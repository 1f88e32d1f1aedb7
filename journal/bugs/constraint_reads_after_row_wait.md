# A function in a CHECK constraint sees a commit that happened during a wait for the row

- **Found by** a model that tested the fixes of hot rows.
- **Symptom.** An UPDATE by primary key fails with 23514, because the constraint's stable function reads a limit that the row's holder has lowered. So does `SET total = (total * 2)::limited_total`, a cast to such a domain for an `int` column, which succeeds in PostgreSQL.
- **Cause.** `may_read_after` counts only the functions that the plan lists, which omit those of constraints.
- **Failed.** Before a row lock, `may_read_after` also walked the CHECK expressions of each result relation and of its columns' domains. A function that is not built in gave the snapshot its position. In each of three runs:
  - Both failing cases of the test passed, but the cast still raised 23514.
  - 80 clients that updated one row for 3 s, with `max_backends` 40, got 129 to 146 errors 40001 if a CHECK called an immutable PL/pgSQL function or hstore's `?`. Neither reads a table, and without the change they got none. This extends [function_call_overflows_row_queue](function_call_overflows_row_queue.md) to updates that call only built-in functions themselves.
  - With only built-in functions in the CHECK, they got no errors.
- **Fix.** [Wait epochs](../decisions/wait-epochs.md) give the snapshot a position without predicting its reads. That entry has the cost.
- **Test.** `tests/transactions/regressions/test_constraint_reads_after_row_wait.py`, with the cast.
