# A replaced `postgres_password` stayed valid after any ALTER ROLE

Found by a model that tested operations.

**Symptom.** After `ALTER ROLE postgres CONNECTION LIMIT 100`, a new `postgres_password` was refused and the old one still logged in.

**Cause.** The statement stores the whole row of the role, with the verifier of the configured password, and that row replaces the bootstrapped one at every start.

**Fix.** The stored row has a placeholder where its verifier is the configured one, and each node puts in its own (`configured_password.rs`).
A row that an earlier build stored cannot be told from a chosen password, so it stays until `ALTER ROLE` sets another.

**Cost.** A new value in stored rows of `pg_authid`, which earlier builds would take for a password.

**Test.** `tests/operations/regressions/test_password_rotation.py`, which fails on a0916a8.
