# other_parameters_replace_refused_set

- **Found by:** A model that tested the late fixes.
- **Symptom:** An overload refused `SELECT set_config($1, $2, false)` for the role. The client sent the same text for another setting, and its next query read the rows of the previous role.
- **Cause:** `accept_repetition` compares only texts, as [pipeline_runs_after_refused_set_role](pipeline_runs_after_refused_set_role.md) notes from reading the code.
- **Proposed fix:** Store a hash of the values of Bind with a refused text, and require it to match.
- **Regression:** No. The check of refused statements does not cover this case.
- **Tests:** `tests/sessions/regressions/test_other_parameters_replace_refused_set.py`.
