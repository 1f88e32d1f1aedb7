# double_slash_key_stops_iceberg_collection

- **Found by:** A model that tested the assumptions about other systems.
- **Symptom:** One key with `//` of another application under `iceberg/` failed every collection, so expired Iceberg manifests stayed.
- **Cause:** The `object_store` crate fails a whole page for a key that is no valid path.
- **Fix:** `columnar/src/listing.rs` omits such keys from every listing, also under `tables/`. The cluster never writes one. `status` still does not report a collection that fails for another cause.
- **Cost:** As for `listing_error_shortens_restore`.
- **Tests:** `tests/tiering/regressions/test_double_slash_key_stops_iceberg_collection.py`.
