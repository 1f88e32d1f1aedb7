# scan_after_load_exceeds_memory_budget

- **Found by:** A model that tested tiering and loads.
- **Symptom:** After `waterline load` of unsorted input in 500 tasks, the command's own ANALYZE takes a compute node's process from 67 to 1,150 MiB with a `memory_budget` of 512 MiB; the use grows with the input, so a large load risks an OOM kill.
- **Cause:** Every task's file spans all keys. `Merge::read_batch` in `crates/columnar/src/read/ordered_scan.rs` opens a cursor on each, and `Cursor::fill_buffer` decodes a whole key page of rows, about 2 MB here. `MAX_TOTAL_READ_BYTES` bounds only the later reads. This is from reading the code; it was confirmed that the rise follows the commit and is linear in the tasks.
- **Fix:** A cursor with a small share of its merge keeps no decoder, and its reads take a permit. What no budget has room for is spilled to a temporary file in small blocks (`read/spill.rs`). Smaller reads alone were rejected, since each would fetch and decode a whole page again. A scan's permit grows with the number of files that it merges.
- **Cost:** Such a merge writes most rows to the local disk once, and has 16 MiB of reads in flight. See [scan_spill_exceeds_disk_budget](scan_spill_exceeds_disk_budget.md) for its limit.
- **Ten times the input:** a load of 5,000 tasks committed, and the compute node peaked at 469 MiB of 512. The command's ANALYZE was still running after four minutes on a loaded machine, with the compactor paused, and was stopped. The ordered scans after it were not run.
- **Tests:** `tests/tiering/regressions/test_scan_after_load_exceeds_memory_budget.py`.
