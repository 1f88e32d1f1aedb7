# A configuration error printed an access key

- **Found by** a model that tested deployment, TLS and configuration.
- **Symptom:** `read_only = "READER:SECRET"` gave an error that quoted the string.
- **Cause:** Serde quotes a value of the wrong type.
- **Fix:** that of [a misplaced secret](config_error_prints_misplaced_secret.md). A password in `object_store.endpoint`, which errors of the store printed, is removed when the file is read. One with a slash makes the URL ambiguous, so it is refused without being quoted.
- **Cost:** none.
- **Test:** `tests/operations/regressions/test_config_error_prints_access_key.py`.
