# `waterline load` rejects a compute certificate for a public host name

Found by a model that reviewed the streaming load, by reading.

- **Symptom.** If `ssl_cert_file` names only a load balancer, every task fails with `certificate not valid for name`. `waterline migrate` had the same connector.
- **Cause.** psql and the compute nodes connect with `verify-ca`, as the docs of `ssl_cert_file` say. rustls also compares the host name.
- **Fix.** The connector checks the chain and the handshake's signature, and no name.
- **Test.** `test_load_rejects_public_host_name.py`, and `crates/migration/tests/tls_verification.rs` for the certificates that must be rejected.
