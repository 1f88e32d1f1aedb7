# later_rollback_forgets_refused_set

- **Found by:** A model that tested the fixes of sessions and DDL.
- **Symptom:** In an overload, a pipeline of BEGIN, SET ROLE, COMMIT and a later ROLLBACK continued under the previous role.
- **Cause:** Any ROLLBACK discarded the refused settings of a block, also of one that had ended.
- **Fix:** COMMIT clears `is_in_block` of the refused settings.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_later_rollback_forgets_refused_set.py`.
