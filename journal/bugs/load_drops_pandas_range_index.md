# load_drops_pandas_range_index

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** The evenly spaced ids of a data frame's named index were replaced by the column's default.
- **Cause:** pandas stores such an index only in the file's metadata, which `load` did not read.
- **Fix:** If the range names a column that the file lacks, and has the file's number of rows, its values are generated.
- **Cost:** None.
- **Tests:** `tests/operations/regressions/test_load_drops_pandas_range_index.py`.
