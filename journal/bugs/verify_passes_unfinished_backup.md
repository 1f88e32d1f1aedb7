# verify_passes_unfinished_backup

- **Found by:** A model that tested deployment, TLS and configuration.
- **Symptom:** `verify --quick` exited with status 0 for the target of an interrupted `restore --from`, from which nothing could be restored.
- **Cause:** A prefix without manifests reads as the empty manifest, which is consistent.
- **Fix:** `verify` fails unless the manifest has a watermark, or the epoch of a cluster that has yet to fold.
- **Cost:** None.
- **Test:** `tests/operations/regressions/test_verify_passes_unfinished_backup.py`.
