# scan_without_permit_rereads_files

- **Found by:** A model that tested the fixes of memory budgets and snapshots.
- **Symptom:** With four idle cursors on a table of 130 overlapping files and a `memory_budget` of 512 MiB, a scan of its 16,640 rows exceeds 30 s instead of taking 2 s. The fix of [scan_after_load_exceeds_memory_budget](scan_after_load_exceeds_memory_budget.md) caused this, and no release has it.
- **Cause:** Such a scan needs 5 of the 22 permits for buffers, and idle cursors never returned theirs. Without permits, each batch reopens, decodes and spills every file. A scan of over 700 files needed more permits than exist.
- **Fix:** Between its batches a scan registers its buffers and permits (`crates/client/src/cluster/idle_buffers.rs`). A scan of 32 files or more evicts those that have been idle for 1 s, and their owner reopens its sources at its next batch. A scan needs at most half of the permits.
- **Cost:** Running scans beyond the budget still reopen their files for each batch until another one ends. The budget underestimates a merge of over 320 files at 512 MiB, and does not count the batch of 1 MiB that an evicted cursor has read ahead.
- **Tests:** `tests/tiering/regressions/test_scan_without_permit_rereads_files.py`.
