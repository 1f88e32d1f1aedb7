# repeated_query_runs_after_refused_set_role

- **Found by:** A model that tested the fixes of pooled sessions.
- **Symptom:** After an overload had refused `SET ROLE` and a query behind it, the same query ran under the previous role.
- **Cause:** The fix of [`pipeline_runs_after_refused_set_role`](pipeline_runs_after_refused_set_role.md) recorded every refused statement, and let any repetition skip the check of the others.
- **Fix:** A repetition settles only its own entry. All others are checked, except that a text with its own SET or `set_config` skips those that were refused after it, so that a client can repeat several changes in order.
- **Rejected:** That exception for every repetition. A query that was refused before a SET ROLE may be sent again behind it.
- **Cost:** A client that repeats a whole pipeline loses its connection if a plain statement precedes one that may change a setting.
- **Tests:** `tests/sessions/regressions/test_repeated_query_runs_after_refused_set_role.py`.
