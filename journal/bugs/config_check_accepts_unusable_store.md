# config_check_accepts_unusable_store

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested deployment.
- **Symptom:** `config check` passes `prefix = "./production"` without a warning, although nodes exit at their start with "object_store.prefix is invalid"; likewise a bucket `<bucket>`, port 90000 and a key with a line break.
- **Cause:** `check_object_store` in `crates/protocol/src/config/validation.rs` checks only the scheme, whitespace and a few characters. `Path::parse` runs only in `open_with_limits` in `crates/columnar/src/bucket.rs`. Confirmed by running nodes or `waterline files` with such values.
- **Proposed fix:** Validation parses the prefix, the bucket's URL and the key's header with the functions that the nodes use.
- **Tests:** `tests/operations/regressions/test_config_check_accepts_unusable_store.py`, marked as an expected failure.
