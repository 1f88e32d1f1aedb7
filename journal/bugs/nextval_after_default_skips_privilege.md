# nextval_after_default_skips_privilege

- **Found by:** A model that tested privileges.
- **Symptom:** An explicit `nextval` below a DEFAULT row of a VALUES list needed no privilege.
- **Cause:** The rows' expressions were merged with `equal`, which ignores the field that marks an identity's call.
- **Fix:** The identity's call also has an input collation, which `equal` compares, so no code can merge the two.
- **Cost:** A VALUES list that mixes both forms is not batched.
- **Tests:** `tests/transactions/regressions/test_nextval_after_default_skips_privilege.py`.
