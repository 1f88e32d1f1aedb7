# status_misses_failed_credential_vending

- **Found by:** A model that tested deployment.
- **Symptom:** With a mistyped `object_store.read_only` key, the catalog answers every request for a table with 503, so no Iceberg engine can read, but `status` lists no problem.
- **Cause:** A failed `AssumeRole` in `crates/metadata/src/catalog/credentials.rs` goes only to the client. `probe_object_store` in `crates/cli/src/node/object_store_probe.rs` uses only the read-write key.
- **Fix:** A metadata node requests credentials once it has a manifest and after each failed request of a client. From the second failure in a row until a success, it reports the store's error and fails `/health`.
- **Cost:** One STS request at each start, and one a second while they fail.
- **Tests:** `tests/operations/regressions/test_status_misses_failed_credential_vending.py`.
