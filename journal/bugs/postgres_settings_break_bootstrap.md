# `postgres_settings` applied to a node's bootstrap script

Found by a model that tested operations.

**Symptom.** With `default_transaction_read_only = on` the node did not start. With `password_encryption = md5` it rejected `postgres_password`.

**Cause.** The script ran under the operator's settings.

**Fix.** It runs without any of them. Overriding the two on the command line would have left the others, such as `transaction_timeout`.

**Cost.** None.

**Test.** `tests/operations/regressions/test_postgres_settings_break_bootstrap.py`, which fails on a0916a8.
