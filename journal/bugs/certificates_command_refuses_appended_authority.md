# certificates_command_refuses_appended_authority

- **Found by:** A model that tested deployment.
- **Symptom:** After the documented first step of an authority's rotation, `config certificates` refused the new authority's key.
- **Cause:** It compared the key only with the first certificate of `ca.pem`.
- **Fix:** It uses the certificate that has the key. The steps now say how to create the authority, and that the client bundle needs it.
- **Cost:** None.
- **Tests:** `tests/operations/regressions/test_certificates_command_refuses_appended_authority.py`.
