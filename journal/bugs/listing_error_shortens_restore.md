# listing_error_shortens_restore

- **Found by:** A model that tested the assumptions about other systems.
- **Symptom:** After one listing with status 200 and an `<Error>` body, `waterline restore --from` exited 0 without the deltas after the last checkpoint.
- **Cause:** The `object_store` crate parses any XML document as an empty last page.
- **Fix:** Every listing passes `columnar/src/listing.rs`, below the crate's retries. A reply that is no complete `ListBucketResult`, or is truncated without a continuation token, is repeated.
  That covers the member registry, pins and collections too.
- **Cost:** Each page is parsed twice. Not measured.
- **Tests:** `tests/operations/regressions/test_listing_error_shortens_restore.py`, and the unit tests of `listing.rs`.
