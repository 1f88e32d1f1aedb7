# sequence_before_start_appears_unused

- **Found by:** A model that tested the fixes of the executor.
- **Symptom:** `is_called` was false whenever the next value equalled START.
- **Cause:** A regression of [returning values](nextval_after_duplicate.md), which can undo the first call.
- **Fix:** That applies only to a range that has had a value returned.
- **Cost:** None.
- **Test:** `tests/transactions/regressions/test_sequence_before_start_appears_unused.py`.
