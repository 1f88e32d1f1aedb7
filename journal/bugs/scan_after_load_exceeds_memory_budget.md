# scan_after_load_exceeds_memory_budget

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested tiering and loads.
- **Symptom:** After `waterline load` of unsorted input in 500 tasks, the command's own ANALYZE takes a compute node's process from 67 to 1,150 MiB with a `memory_budget` of 512 MiB; the use grows with the input, so a large load risks an OOM kill.
- **Cause:** Every task's file spans all keys. `Merge::read_batch` in `crates/columnar/src/read/ordered_scan.rs` opens a cursor on each, and `Cursor::fill_buffer` decodes a whole key page of rows, about 2 MB here. `MAX_TOTAL_READ_BYTES` bounds only the later reads. This is from reading the code; it was confirmed that the rise follows the commit and is linear in the tasks.
- **Proposed fix:** Bound the decoded bytes of all cursors of a scan: divide a budget by the number of open files, for the first reads too, or merge in passes.
- **Tests:** `tests/tiering/regressions/test_scan_after_load_exceeds_memory_budget.py`, marked as an expected failure. It uses only 300 tasks, to limit its own memory use.
