# config_check_accepts_unusable_store

- **Found by:** A model that tested deployment.
- **Symptom:** `config check` passes `prefix = "./production"` without a warning, although nodes exit at their start with "object_store.prefix is invalid"; likewise a bucket `<bucket>`, port 90000 and a key with a line break.
- **Cause:** `check_object_store` in `crates/protocol/src/config/validation.rs` checks only the scheme, whitespace and a few characters. `Path::parse` runs only in `open_with_limits` in `crates/columnar/src/bucket.rs`. Confirmed by running nodes or `waterline files` with such values.
- **Fix:** Validation parses the prefix, the URLs and the header values with the libraries that the nodes use. A key or `postgres_password` with surrounding whitespace gets a warning, since nodes may work with it.
- **Cost:** None.
- **Tests:** `tests/operations/regressions/test_config_check_accepts_unusable_store.py`.
