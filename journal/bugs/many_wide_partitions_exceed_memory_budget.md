# many_wide_partitions_exceed_memory_budget

- **Found by:** A model that ran [fold_of_wide_tables_exceeds_memory_budget](fold_of_wide_tables_exceeds_memory_budget.md) at ten times its size.
- **Symptom:** With 1,000 columns in each of 320 partitions, the transcoder reached 373 MiB after one fold of 6,400 rows and 561 after a second, with a budget of 512. The log node reached 388. It was seen once.
- **Cause:** Unconfirmed. The same rows in 32 partitions take 147 MiB, and the number of writers is the same. So it is probably the descriptors of 320,000 columns and the statistics of each file, which no budget counts.
- **Fix:** None was tried.
- **Tests:** `tests/tiering/regressions/test_many_wide_partitions_exceed_memory_budget.py`, with `--full-size`, expected to fail.
