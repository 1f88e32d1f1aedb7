# An intermediate authority cut the compute nodes apart

Found by a model that tested deployment, TLS and configuration.

**Symptom.** With only an intermediate in `tls.ca_certificate`, DDL skipped every other node and failed its transactions with 40001.

**Cause.** rustls trusts any certificate of that file, and libpq only a chain that ends in a self-signed one.

**Fix.** The copy for libpq, on compute nodes and in `verify`, marks each certificate as trusted for servers. A client that uses libpq still needs the root, as with any server.

**Cost.** None.

**Test.** `tests/operations/regressions/test_intermediate_authority_skips_nodes.py`, which fails on a0916a8.
