# A configuration error printed a credential

Found by a model that tested the documents.

**Symptom.** With `postgres_password = 1234567890123456789`, the error message held the number.

**Cause.** The parser's message was stripped of the quoted line, but Serde's message for a wrong type quotes the value too.

**Fix.** `Secret` replaces the message of its own deserialization error. That covers every credential, token and secret access key, and
the source configuration of `restore --from`.

**Cost.** None.

**Test.** `tests/operations/regressions/test_config_error_prints_password.py`, which fails on a0916a8.
