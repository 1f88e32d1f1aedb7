# retry_of_large_insert_ends_session

- **Found by:** A model that tested the fixes of refused statements.
- **Symptom:** After an overload had failed an INSERT into a table whose trigger has unquoted dynamic SQL, a retry got FATAL 40001 if it had a new value, over 1,024 rows or over 1 MB. If a refused value was invalid, each later INSERT failed with that value's 22P02.
- **Cause:** All unknown SQL required equal arguments, and these are kept only within those bounds. The comparison raised the errors of the refused values.
- **Fix, in part:** An element of `TG_ARGV` is replaced by each trigger's own argument, so that SQL is known. A local variable that only holds known texts is checked like those. A refused value that does not convert is a mismatch.
- **Open:** SQL with an unquoted column or argument, which may select the parameter.
- **Rejected:** A digest of the Bind message, because the backend sees only the converted values of the retry. Higher bounds, because each execution is compared with every entry: the retry of 1,100 rows already took 17 s on a busy machine. Letting any arguments match beyond the bounds, which would hide a SET among them.
- **Regression:** Yes, of the fix of [`other_parameters_replace_refused_set`](other_parameters_replace_refused_set.md). No release had it.
- **Tests:** `tests/sessions/regressions/test_retry_of_large_insert_ends_session.py`.
