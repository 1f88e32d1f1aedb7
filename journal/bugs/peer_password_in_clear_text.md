# With TLS, commands sent the peer password to a server that requested it in clear text

**Symptom.** A server on a compute node's address, with any certificate of the cluster's authority, got the password of the superuser `pg_waterline_peer` from `waterline load`.
`verify` and `upgrade finalize` use the same client. No release had the bug.

**Mechanism:** the commands' client of compute nodes.

**Cause.** `psql` had `require_auth=scram-sha-256`. Its replacement checked the authentication method only without TLS, although the certificate's host name is not verified.

**Fix.** `scram_only.rs` checks the decrypted stream too. Requiring channel binding would refuse certificates with Ed25519 signatures.

**Test.** `test_peer_password_in_clear_text.py` failed before.
