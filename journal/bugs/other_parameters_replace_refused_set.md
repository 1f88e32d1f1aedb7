# other_parameters_replace_refused_set

- **Found by:** A model that tested the late fixes.
- **Symptom:** An overload refused `SELECT set_config($1, $2, false)` for the role. The client sent the same text for another setting, and its next query read the rows of the previous role.
- **Cause:** `accept_repetition` compared only texts.
- **Fix:** A refused statement keeps its arguments. One that only calls `set_config` is replaced by the names of its parameters, like a SET. For any other, the arguments must match if it may compute a parameter's name or run unknown SQL.
- **Rejected:** Always comparing the arguments. An application that calls `enter_tenant($1)` for its next request would lose its connection.
- **Failed:** The first version had no arguments for a Bind that a dedicated backend failed during planning, so its retry ended the session. They now come from the error context of the Bind.
- **Limits:** A function that chooses among several constant names by its argument counts as repeated with any argument: [`function_hides_refused_set`](function_hides_refused_set.md).
- **Cost:** A call of a function with unknown dynamic SQL and other arguments no longer counts as a repetition, and ends the session. So does the repetition of more than 1,024 such calls, or of a streamed batch of them that had run in part, unless their block was rolled back.
- **Regression:** No. The check of refused statements does not cover this case.
- **Tests:** `tests/sessions/regressions/test_other_parameters_replace_refused_set.py`.
