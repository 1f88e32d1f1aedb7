# The certificate authority expired without a warning

Found by a model that tested operations.

**Symptom.** Logins with `verify-full` failed while `status` listed no problem.

**Cause.** Only the node's own certificate was examined.

**Fix.** The metric, `status` and `config certificates` use the earliest expiry along the chain of issuers.

**Cost.** None.

**Test.** `tests/operations/regressions/test_authority_expires_unnoticed.py`, which fails on a0916a8.
