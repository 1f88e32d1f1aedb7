# identical_retry_ends_session

- **Found by:** A model that tested the fixes of refused statements.
- **Symptom:** After an overload, the unchanged retry of an `executemany` of the rows a, b, a got FATAL 40001 if any trigger of the table calls `set_config(..., false)`. So did that of 1,100 rows, that of a streamed batch on a pooled backend, and an INSERT with a new value.
- **Cause:** An execution that did not match the first refused arguments had to assign every reachable parameter, even that of a trigger that it does not fire. A duplicate row keeps only its last sequence number, and arguments are kept only for 1,024 executions. The exact cause for the streamed batch was not found.
- **Fix:** Any arguments repeat a statement whose parameter names are constants, as before 0e352bd9. That reopens a part of [`function_hides_refused_set`](function_hides_refused_set.md). A function in C counts as having constant names, and so does `SET SCHEMA` again.
- **Rejected:** Exempting only triggers and duplicates, which would still end the unchanged retries of functions with conditional assignments.
- **Limits:** SQL that is not known still needs the same arguments: [`retry_of_large_insert_ends_session`](retry_of_large_insert_ends_session.md).
- **Regression:** Yes, of 0e352bd9. No release had it.
- **Tests:** `tests/sessions/regressions/test_identical_retry_ends_session.py`.
