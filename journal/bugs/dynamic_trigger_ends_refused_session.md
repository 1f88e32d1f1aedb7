# dynamic_trigger_ends_refused_session

- **Found by:** Taken from the project's known issues.
- **Symptom:** After an overload had failed a write to a table whose trigger runs dynamic SQL, the session's next other statement ended it with FATAL 40001.
- **Cause:** Every EXECUTE counted as a possible change of a setting.
- **Fix, in part:** If the text of EXECUTE consists of literals and quoted names and values, it is checked like static code. A computed name stands for every relation. So is a local variable whose every assignment has that form.
- **Open:** A text with an unquoted variable, or one that an argument or a query supplies. It could be a SET ROLE, and only running the statement would tell.
- **Rejected:** Trusting a text that starts with INSERT, since its variable part can call a function or add a statement.
- **Tests:** `tests/sessions/regressions/test_dynamic_trigger_ends_refused_session.py`.
