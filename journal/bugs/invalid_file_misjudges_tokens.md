# invalid_file_misjudges_tokens

- **Found by:** A model that tested the fixes of rotations.
- **Symptom:** While the file was invalid, a token in a trailing comment or inside a longer one stayed valid, and an unchanged token with a backslash was revoked.
- **Cause:** The first fix searched the raw lines for the token as a substring.
- **Fix:** It compares the decoded string values of the file or, after a syntax error, of each line.
- **Cost:** None.
- **Tests:** `tests/operations/regressions/test_invalid_file_misjudges_tokens.py`.
