# purge_hangs_after_secret_rotation

- **Found by:** A model that tested operations.
- **Symptom:** With TLS, a `waterline purge` that ran during a rotation of `cluster_secret` waited for its whole timeout.
- **Cause:** The status client copied the secret at the command's start.
- **Fix:** It reads the secret for each request. `tier` and `status --wait` use the same client.
- **Cost:** None.
- **Tests:** `tests/operations/regressions/test_purge_hangs_after_secret_rotation.py`.
