# side_effects_follow_duplicate

- **Found by:** A model that tested server-side SQL.
- **Symptom:** `dblink_exec` and `setval` ran after the insert of a duplicate key.
- **Cause:** Nothing ran the pending checks before them.
- **Fix:** `setval` [does](nextval_after_duplicate.md). Each call of a volatile function of an extension or another language now does too, through `fmgr_hook`.
- **Cost:** A round trip for each such call after an insert. Counted.
- **Test:** `tests/transactions/regressions/test_side_effects_follow_duplicate.py`.
