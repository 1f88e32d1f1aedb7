# load_defaults_partitioned_range_index

- **Found by:** A model that tested the fix of [load_drops_pandas_range_index](load_drops_pandas_range_index.md).
- **Symptom:** After `frame.to_parquet(path, partition_cols=[...])`, the column of the frame's named range index got its default.
- **Cause:** Each file inherits the range of the whole frame, and `load` ignored a range whose length is not the file's number of rows.
- **Fix:** Such a file is refused if the table has that column and neither the file nor a directory gives it. The right values are not in the input: the ids 101 to 106 of two interleaved partitions give the same files as those of two consecutive ones. `pandas.read_parquet` numbers the rows in the order of the files, so it returns wrong ids for the former.
- **Cost:** A load that relied on the default must drop the index from its files.
- **Tests:** `tests/operations/regressions/test_load_defaults_partitioned_range_index.py`.
