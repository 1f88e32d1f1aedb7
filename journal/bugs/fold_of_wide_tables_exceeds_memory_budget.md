# fold_of_wide_tables_exceeds_memory_budget

- **Found by:** A model that tested tiering and loads.
- **Symptom:** Folding 640 new and 640 updated rows of a table with 1,000 columns and 32 partitions takes the transcoder to 870 MiB with a `memory_budget` of 512 MiB; with one partition it needs 85 MiB.
- **Cause:** `FoldPlan::process_partitions` in `crates/transcoder/src/fold/files.rs` runs small partitions on `SMALL_PARTITION_THREAD_COUNT` (32) threads, and sizes them only by their writes. Each holds up to three `DataFileWriter`s, whose builders and Parquet column writers cost a fixed amount for each column, which nothing counts. This is from reading the code; it was confirmed that the peak follows columns and partitions, not rows.
- **Fix:** The number of threads of each pool follows from the columns of its widest table, and small partitions of wide tables have a pool of their own. The gateway charges each encoder for its columns.
- **Cost:** Fewer concurrent writers for tables with hundreds of columns.
- **Ten times the input:** with 6,400 rows in 32 partitions, the transcoder peaked at 147 MiB. With 320 partitions it reached 561: see [many_wide_partitions_exceed_memory_budget](many_wide_partitions_exceed_memory_budget.md).
- **Tests:** `tests/tiering/regressions/test_fold_of_wide_tables_exceeds_memory_budget.py`.
