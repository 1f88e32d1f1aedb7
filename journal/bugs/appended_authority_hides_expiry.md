# appended_authority_hides_expiry

- **Found by:** A model that tested deployment.
- **Symptom:** Once a new authority was appended to `ca.pem`, `status` no longer warned of the expiry of the one that had signed the node certificate.
- **Cause:** The issuer was found by its subject, which all generated authorities share.
- **Fix:** Its key must verify the signature.
- **Cost:** None.
- **Tests:** `tests/operations/regressions/test_appended_authority_hides_expiry.py`.
