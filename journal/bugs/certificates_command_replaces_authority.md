# `config certificates` replaced the authority's key, or signed with another's

Found by a model that tested operations.

**Symptom.** With `ca.key` but no `ca.pem` it created a new authority over the old key. With a foreign key it wrote a certificate that nothing trusts.

**Cause.** It tested only whether `ca.pem` exists.

**Fix.** It refuses both cases before it writes anything.

**Cost.** None.

**Test.** `tests/operations/regressions/test_certificates_command_replaces_authority.py`, which fails on a0916a8.
