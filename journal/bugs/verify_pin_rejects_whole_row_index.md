# verify_pin_rejects_whole_row_index

- **Found by:** Taken from the project's known issues.
- **Symptom:** After ADD COLUMN, `verify --pin` reported an index with the predicate `orders IS NOT NULL`, which was right at the pin.
- **Cause:** The predicate was evaluated with the current row type, whose new column is null.
- **Fix:** If the columns have changed since the position, an index with a whole-row reference has only the checks of the bucket, like one that was rebuilt.
- **Cost:** The values of such an index are not recomputed at that position.
- **Test:** `tests/operations/regressions/test_verify_pin_rejects_whole_row_index.py`.
