# A Trino filter on a column named `_column_N` lost rows

Found by a model that investigated suspected bugs.

- **Symptom.** `WHERE _column_2 = 20` returned no row.
- **Cause.** The Parquet name that was generated for one column was another column's SQL name, and Trino before 436 filters by name.
- **Fix.** A generated name avoids the table's SQL names, and the manifest records the digest of the Parquet name. For older files, and after a rename to a generated name, the catalog refuses these versions of Trino until `waterline purge`, as for any reused name.
- **Cost.** None for new files.
- **Test.** `tests/analytics/regressions/test_trino_generated_column_name.py`
