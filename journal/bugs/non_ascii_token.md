# A token with a non-ASCII character failed authentication

Taken from the notes of a model that tested the fixes.

- **Symptom.** The configuration accepted the token, and the catalog answered 401.
- **Cause.** The three parsers of `Authorization` accepted only ASCII. Clients also differ in how they encode other characters.
- **Fix.** One parser takes UTF-8 or Latin-1. A token is also accepted percent-encoded, which is how `waterline connect` prints it and how `waterline query` sends it.
- **Cost.** A credential that equals the percent-encoding of another is refused as a duplicate.
- **Test.** `tests/operations/regressions/test_non_ascii_token.py`
