# Tiering stopped when an added metadata service became active

- **Found by** a model that tested operations.
- **Symptom:** the transcoder kept calling the old address until it was restarted.
- **Cause:** its list of metadata services was read once, at its start.
- **Fix:** when no known node is active, the client reads the configuration file again.
- **Cost:** the file is read at most twice a second, and only after a failure.
- **Tests:** `tests/tiering/regressions/test_added_metadata_service.py`.
