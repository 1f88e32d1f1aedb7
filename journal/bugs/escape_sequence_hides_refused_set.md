# escape_sequence_hides_refused_set

- **Found by:** A model that tested the late fixes.
- **Symptom:** An overload refused a DO block in an escape string with `\n` directly before SET ROLE. The next query of the session read the rows of the previous role.
- **Cause:** `has_setting_change` searched the text without decoding it, and there the word was `nset`.
- **Fix:** The text search is deleted. PostgreSQL's scanner splits statements and function bodies into tokens, and the literals of DO, CREATE FUNCTION and EXECUTE are scanned in turn. Each command or function that can assign a parameter counts unless `code.rs` lists its form as harmless, and so does a text that cannot be scanned.
- **Rejected:** Counting every DO with a backslash. Continued literals, Unicode escapes and comments in the arguments of `set_config` hid a change too.
- **Cost:** A refused statement with an unterminated literal or UESCAPE ends a session that continues.
- **Regression:** No. The check of refused statements does not cover this case.
- **Tests:** `tests/sessions/regressions/test_escape_sequence_hides_refused_set.py`.
