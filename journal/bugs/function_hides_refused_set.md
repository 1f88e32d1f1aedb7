# function_hides_refused_set

- **Found by:** Taken from the limits of the earlier fixes of refused statements.
- **Symptom:** A session continues under its previous settings after an overload has refused a C function that assigns a parameter, or a function whose argument selects one of several assignments and that the client then calls with another argument.
- **Cause:** C code cannot be inspected. A function whose parameter names are all constants counts as repeated with any arguments.
- **Fix, in part:** `set_limit` of `pg_trgm` and `isn_weak` of `isn` count as changes.
- **Open:** Other C functions, such as `crosstab` with a query that calls `set_config`. The choice among constant names.
- **Rejected:** Counting `crosstab` or every unlisted library, which would end the sessions of ordinary reports. Comparing the arguments of every function with two names, which would end a session that calls a function that sets both its role and its tenant for the next request.
- **Regression:** No.
- **Tests:** `tests/sessions/regressions/test_function_hides_refused_set.py`.
