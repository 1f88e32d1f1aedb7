# escape_sequence_hides_refused_set

- **Found by:** A model that tested the late fixes.
- **Symptom:** An overload refused a DO block in an escape string with `\n` directly before SET ROLE. The next query of the session read the rows of the previous role.
- **Cause:** `has_setting_change` searches the text without decoding it, and there the word is `nset`.
- **Proposed fix:** Count every DO whose text has a backslash as a change.
- **Regression:** No. The check of refused statements does not cover this case.
- **Tests:** `tests/sessions/regressions/test_escape_sequence_hides_refused_set.py`.
