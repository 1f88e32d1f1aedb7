# function_hides_refused_set

- **Found by:** Taken from the limits of the earlier fixes of refused statements.
- **Symptom:** A session continued under its previous settings after an overload had refused a C function that assigns a parameter. It also did if an argument selects one of several assignments, or an element of `TG_ARGV` calls `set_config` on a column, and the client then sent the same text with another argument.
- **Cause:** C code was taken to change nothing. A text whose parameter names are all constants, or whose only unknown SQL is `TG_ARGV`, counted as repeated with any arguments.
- **Fix for other arguments:** The check lists the parameters that the text may assign. An execution with other arguments replaces the refused one only if it has assigned all of them, outside any aborted subtransaction. Otherwise the session ends before the command tag.
- **Fix for `TG_ARGV`:** The function's body is checked once for each trigger, with that trigger's arguments.
- **Fix for C:** `c_functions.rs` lists the bundled functions that assign a parameter, and those that run their arguments as SQL, by symbol. That SQL is checked like dynamic SQL, also in a view. A function of another library counts if it is VOLATILE and the library's file names a function that assigns a parameter or runs a query.
- **Rejected:** Counting `crosstab` or every unlisted library, which would end the sessions of ordinary reports. Comparing the arguments of every function with two names or a condition, which would end a session that calls a function that checks its argument and sets both its role and its tenant for the next request.
- **Limits:** An unlisted C function that is declared STABLE or IMMUTABLE, or that supports a type, an index or a language, is taken to change nothing. So is one that assigns only through a second library.
- **Cost:** A retry with other values, over 1,024 executions or over 1 MB ends the session if the statement may reach an assignment that the retry does not run before its command tag, such as a conditional one or that of a deferred trigger. So does `set_limit($1)` with another value. A refused `crosstab($1)` has to be repeated. Each check reads `pg_proc` twice, and a backend reads each unlisted library once. No time was measured.
- **Regression:** No.
- **Tests:** `tests/sessions/regressions/test_function_hides_refused_set.py`.
