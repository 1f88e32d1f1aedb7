# status_misses_failed_credential_vending

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested deployment.
- **Symptom:** With a mistyped `object_store.read_only` key, the catalog answers every request for a table with 503, so no Iceberg engine can read, but `status` lists no problem.
- **Cause:** A failed `AssumeRole` in `crates/metadata/src/catalog/credentials.rs` goes only to the client. `probe_object_store` in `crates/cli/src/node/object_store_probe.rs` uses only the read-write key. This is from reading the code, and unconfirmed.
- **Proposed fix:** A metadata node with `credential_vending = "sts"` requests credentials at its start and after each failure, and reports the store's error as its problem until one request succeeds.
- **Tests:** `tests/operations/regressions/test_status_misses_failed_credential_vending.py`, marked as an expected failure.
