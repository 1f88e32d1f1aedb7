# certificate_of_other_host_is_adopted

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Running nodes adopted a renewed certificate that did not name their host, and logins with `verify-full` failed.
- **Cause:** The fix of [untrusted_certificate_passes_check](untrusted_certificate_passes_check.md) checked the chain and the period, but no name.
- **Fix:** A node records those of its hosts that its certificate names at its start, and `verify_certificate` requires them of every renewal. A compute node's own
  `ssl_cert_file` is exempt, because its clients may use other names.
- **Cost:** None was measured.
- **Tests:** `tests/operations/regressions/test_certificate_of_other_host_is_adopted.py`.
