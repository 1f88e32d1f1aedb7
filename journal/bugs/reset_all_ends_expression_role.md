# reset_all_ends_expression_role

- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** An owner's function ran RESET ALL during the schema's restore, and its next call ran as the superuser.
- **Cause:** RESET ALL resets superuser settings without a check, also `waterline.expression_role`.
- **Fix:** That setting has `GUC_NO_RESET_ALL`, and the scripts reset it by name. A nesting level around each call was rejected: PostgreSQL ends the level of a function's SET clause before the hook runs, and would keep the change.
- **Cost:** None.
- **Tests:** `tests/operations/regressions/test_reset_all_ends_expression_role.py`.
