# A function in a CHECK constraint sees a commit that happened during a wait for the row

Open. No fix has been tried.

- **Found by** a model that tested the fixes of hot rows.
- **Symptom.** An UPDATE by primary key fails with 23514, because the constraint's stable function reads a limit that the row's holder has lowered.
- **Probable cause.** `may_read_after` counts only the functions that the plan lists, which omit those of constraints.
- **Test.** `tests/regressions/test_constraint_reads_after_row_wait.py`.
