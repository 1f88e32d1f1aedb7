# non_utf8_file_keeps_revoked_token

- **Found by:** A model that tested the operator's tools.
- **Symptom:** If the edit that removed a token also added a Latin-1 comment, the catalog still accepted that token.
- **Cause:** The fix of [invalid_file_keeps_revoked_token](invalid_file_keeps_revoked_token.md) took a file that is not UTF-8 for an unreadable one.
- **Fix:** The search for the tokens replaces invalid bytes. A file that the node cannot read at all still revokes nothing, and `status` reports it.
- **Cost:** None.
- **Tests:** `tests/operations/regressions/test_non_utf8_file_keeps_revoked_token.py`.
