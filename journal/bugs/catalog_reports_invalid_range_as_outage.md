# catalog_reports_invalid_range_as_outage

- **Status:** Fixed.
- **Found by:** A model that reviewed the catalog's S3 endpoint.
- **Mechanism:** [The catalog's S3 endpoint](../decisions/analytics-credentials.md).
- **Symptom:** A range that starts at or beyond the end of a file got `object store failed` with a status that clients retry. S3 answers 416 `InvalidRange`.
- **Cause:** The `object_store` crate has no error variant for 416, and every other error counted as an outage.
- **Fix:** The endpoint passes on the store's `InvalidRange`.
- **Tests:** `test_range_beyond_the_file_is_no_outage` in `test_catalog_credentials.py`.
