# catalog_keeps_expired_snapshots

- **Status:** Fixed.
- **Found by:** A model that reviewed the catalog's S3 endpoint, by reading.
- **Mechanism:** [The catalog's S3 endpoint](../decisions/analytics-credentials.md).
- **Symptom:** Computed, not measured: a table of 100,000 files that is loaded once an hour at a new position adds 1.6 MB to the metadata node each time, up to 26 GB.
- **Cause:** The index was bounded only by its 16,384 snapshots. Each holds 16 bytes a file, and shares them only with the snapshots of the same reuse period.
- **Fix:** The periodic collection of Iceberg metadata also evicts the snapshots that no scan can need, and the publisher's expired tables, which refer to them.
- **Tests:** `test_snapshot_is_evicted_after_the_longest_scan` in `test_catalog_credentials.py`.
