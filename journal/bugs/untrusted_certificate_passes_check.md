# untrusted_certificate_passes_check

- **Found by:** A model that tested deployment.
- **Symptom:** `config check` passed an expired node certificate, or one of another authority. Running nodes adopted it, and logins failed.
- **Cause:** Only the key and the host names were checked.
- **Fix:** `verify_certificate` checks the chain and the period for `config check`, `waterline_config_invalid` and every reload. A reload refuses a certificate only if the node has had one that
  passed, because libpq accepts some that rustls rejects.
- **Cost:** One verification for each reload.
- **Tests:** `tests/operations/regressions/test_untrusted_certificate_passes_check.py`.
