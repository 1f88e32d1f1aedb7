# refused_literal_ends_session

- **Found by:** A model that tested the fixes of sessions and DDL.
- **Symptom:** In an overload, a refused statement with `; reset` in a literal ended its session, a regression of 99323462. A refused SET after a comment with a semicolon was overlooked.
- **Cause:** `has_session_set` split the text at every semicolon.
- **Fix:** The lexer finds the statement boundaries. In a text with a backslash or a dollar quote, which the lexer does not know, every semicolon still counts as one.
- **Cost:** A refused text with such a literal, or with `set_config` anywhere, can still end its session.
- **Tests:** `tests/sessions/regressions/test_refused_literal_ends_session.py`.
