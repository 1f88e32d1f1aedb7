# A load stores fixed-length values in hexadecimal

Found by a model that tested tiering and loads.

- **Symptom.** A UUID lost its hyphens in `varchar`, and `EUR` became `455552`.
- **Cause.** Every type without a case fell through to Arrow's display format.
- **Fix.** `append_text` lists the pairs of value and column type, and refuses the others by row, so a column of nulls loads whatever its type. The
  list also corrected `money` under a locale with a decimal comma, and backslashes in `bytea`.
- **Cost.** Some pairs that loaded by accident are refused, such as an integer for `interval`.
- **Tests.** `test_load_stores_fixed_binary_as_hex.py`, `test_load_conversions.py`.
