# invalid_file_revives_old_credentials

- **Found by:** A model that tested operations.
- **Symptom:** A typo in the configuration file, long after a rotation, made the revoked token and the old cluster secret valid again.
- **Cause:** A `Reloader` loaded its file only when it was used, so the previous values of an idle node were those of its start.
- **Fix:** Each node reloads every `Reloader` of its process once a second, those of the TLS files included.
- **Cost:** A few reads of small files each second.
- **Tests:** `tests/operations/regressions/test_invalid_file_revives_old_credentials.py`.
