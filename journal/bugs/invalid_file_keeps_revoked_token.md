# invalid_file_keeps_revoked_token

- **Found by:** A model that tested privileges.
- **Symptom:** If the edit that removed a leaked token also had a typo, the catalog kept accepting the token.
- **Cause:** A node keeps the whole previous configuration while the file is invalid.
- **Fix:** It drops each token and secondary secret that is no string value of that file. Parsing only the credentials was rejected, because a syntax error prevents that too.
  The primary cluster secret stays, since the nodes could not reach each other without it. Narrowed grants still wait for a valid file.
- **Cost:** None.
- **Tests:** `tests/operations/regressions/test_invalid_file_keeps_revoked_token.py`.
