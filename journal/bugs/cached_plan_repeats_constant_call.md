# cached_plan_repeats_constant_call

- **Found by:** A model that tested clients.
- **Symptom:** From its fourth execution, `UPDATE ... SET hash = crypt($1, salt)` computed the hash for every row, and `plainto_tsquery` sent its notice for each.
- **Cause:** A generic plan cannot fold a call on a parameter.
- **Fix:** A statement keeps a generic plan only if such calls are built-in operators and casts. Passing each result to the plan as a further parameter would keep more plans, but needs a rewritten tree.
- **Cost:** A statement with another immutable function on a value, such as `md5($1)`, is planned each time.
- **Tests:** `tests/sessions/regressions/test_cached_plan_repeats_constant_call.py`.
