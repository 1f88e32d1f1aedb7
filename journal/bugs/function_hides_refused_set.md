# function_hides_refused_set

- **Found by:** Taken from the limits of the earlier fixes of refused statements.
- **Symptom:** A session continued under its previous settings after an overload had refused a C function that assigns a parameter. It also did if an argument selects one of several assignments, or an element of `TG_ARGV` calls `set_config` on a column, and the client then sent the same text with another argument.
- **Cause:** C code was taken to change nothing. A text whose parameter names are all constants, or whose only unknown SQL is `TG_ARGV`, counted as repeated with any arguments.
- **Resolution:** An argument that selects among assignments stayed open until [one rule](../decisions/session-ending-errors.md) replaced the analysis below: a limit of the node ends the session.
- **Failed:** 0e352bd9 listed the parameters that the text may assign, and let an execution with other arguments replace the refused one only if it had assigned all of them. Otherwise the session ended before the command tag. That caused [`replacement_fails_after_commit`](replacement_fails_after_commit.md) and [`identical_retry_ends_session`](identical_retry_ends_session.md), and was reverted. Leaving the entries pending at the command tag was considered and not built: by the code, the unchanged retry of `f(a)`, another statement and `f(b)` would still end the session at the second statement.
- **Fix for `TG_ARGV`:** The function's body is checked once for each trigger, with that trigger's arguments.
- **Fix for C:** `c_functions.rs` lists the bundled functions that assign a parameter, and those that run their arguments as SQL, by symbol. That SQL is checked like dynamic SQL, also in a view. A function of another library counts if it is VOLATILE and the library's file names a function that assigns a parameter or runs a query.
- **Rejected:** Counting `crosstab` or every unlisted library, which would end the sessions of ordinary reports. Comparing the arguments of every function with two names or a condition, which would end a session that calls a function that checks its argument and sets both its role and its tenant for the next request.
- **Limits:** An unlisted C function that is declared STABLE or IMMUTABLE, or that supports a type, an index or a language, is taken to change nothing. So is one that assigns only through a second library.
- **Cost:** A refused `crosstab($1)` has to be repeated. Each check reads `pg_proc` twice, and a backend reads each unlisted library once. No time was measured.
- **Regression:** No.
- **Tests:** `tests/sessions/regressions/test_function_hides_refused_set.py`.
