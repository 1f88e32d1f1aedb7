# duckdb_top_rows_skip_tied_files

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** Through the catalog, DuckDB 2.0.0 answered `ORDER BY refunded_on DESC, id DESC LIMIT 3` with the ids 19, 18 and 17 instead of 59, 58 and 57.
- **Cause:** Its Iceberg scan drops files by the manifest's bounds of the first key, also those that tie with the cutoff. The bounds are right. It drops none if the table has deletes, or if a file may have a NULL in that key.
- **Fix:** For DuckDB and unknown libraries, the smallest file of each manifest has no null counts, which Iceberg makes optional. Disabling the optimizer in the printed settings would have missed clients that attach without them.
- **Cost:** Such a query no longer skips files at planning, and `IS NULL` reads one more file of each manifest. These clients no longer share manifests with the other libraries.
- **Tests:** `tests/analytics/regressions/test_duckdb_top_rows_skip_tied_files.py`.
