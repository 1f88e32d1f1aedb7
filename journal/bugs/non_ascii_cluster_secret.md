# Commands failed with a non-ASCII cluster secret

Found by a model that tested deployment, TLS and configuration.

**Symptom.** With such a letter or a trailing space in `cluster_secret`, `status` took every node for down.

**Cause.** The status client put the secret into a header without the encoding of tokens.

**Fix.** It uses that encoding.

**Cost.** None.

**Test.** `tests/operations/regressions/test_non_ascii_cluster_secret.py`, which fails on a0916a8.
