# An offloaded call with a named argument failed

- **Found by** a model that tested reports.
- **Symptom:** `make_date(year, month, day => 1)` failed with XX000, `unrecognized node type: 16`.
- **Cause:** the named constant became a parameter, which PostgreSQL cannot evaluate outside its call.
- **Fix:** a named argument is not on the allowlist.
- **Cost:** such statements run locally.
- **Tests:** `tests/analytics/regressions/test_offload_fails_on_named_arguments.py`.
