# A migration rejects a compute certificate for a public host name

Found by a model that reviewed the TLS connector, by reading.

- **Symptom.** If `ssl_cert_file` names only a load balancer, `migrate` fails with `certificate not valid for name`.
- **Cause.** The cluster's other clients connect with `verify-ca`, as the docs of `ssl_cert_file` say. rustls also compares the host name.
- **Fix.** The connector checks the chain and the handshake's signature, and no name.
- **Cost.** None.
- **Tests.** `test_migration_rejects_public_host_name.py`, and `crates/migration/tests/tls_verification.rs` for the certificates that must be
  rejected.
