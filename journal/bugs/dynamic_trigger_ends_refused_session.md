# dynamic_trigger_ends_refused_session

- **Found by:** Taken from the project's known issues.
- **Symptom:** After an overload had failed a write to a table whose trigger runs dynamic SQL, the session's next other statement ended it with FATAL 40001.
- **Cause:** Every EXECUTE counted as a possible change of a setting.
- **Fix, in part:** If the text of EXECUTE consists of literals and quoted names and values, it is checked like static code. A computed name stands for every relation. So is a local variable whose every assignment has that form. An element of `TG_ARGV` is replaced by each trigger's own argument, unless the function may assign that array.
- **Open:** A text with another unquoted variable or a column, or one that an argument or a query supplies. It could be a SET ROLE, and only running the statement would tell.
- **Rejected:** Trusting a text that starts with INSERT, since its variable part can call a function or add a statement. Trusting a column of an integer type was considered and not built: it would leave every other type and variable open.
- **Tests:** `tests/sessions/regressions/test_dynamic_trigger_ends_refused_session.py`.
