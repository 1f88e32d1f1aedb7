# many_wide_partitions_exceed_memory_budget

- **Found by:** A model that ran [fold_of_wide_tables_exceeds_memory_budget](fold_of_wide_tables_exceeds_memory_budget.md) at ten times its size.
- **Symptom:** With 1,000 columns in each of 320 partitions, the transcoder reached 373 MiB after one fold of 6,400 rows and 561 after a second, with a budget of 512. The log node reached 388. With both statements of a round in one fold, it reached 423 and 636. With the default interval between folds, one run of the test passed.
- **Cause:** A fold kept the files of all small partitions in memory until it packed them, and each has the Parquet metadata of every column. The rest is unconfirmed, and probably the descriptors of 320,000 columns and the statistics of each file, which no budget counts.
- **Change:** Small partitions are written and packed in groups of about 16 MiB. The peaks fell to 300 and 469 MiB. The log node reached 441.
- **Second change:** A fold kept its own copy of each new descriptor, and now shares the control state's. By the size of a column's descriptor, about 128 bytes, that was expected to save 60 MiB with 480 partitions. In one run the peaks fell only from 370 and 553 MiB to 353 and 535.
- **Still open:** The rest still grows with the columns of all partitions. From reading the code, the accumulator and the manifest each hold every descriptor, and the manifest has statistics for each column of each file. No heap profile was taken. A bound needs descriptors and statistics that are loaded on demand, or a limit on the number of columns that would refuse schemas that work today. Neither was attempted.
- **Tests:** `tests/tiering/regressions/test_many_wide_partitions_exceed_memory_budget.py`, with `--full-size`. Its case of 480 partitions is expected to fail.
