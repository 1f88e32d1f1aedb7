# scan_spill_exceeds_disk_budget

- **Found by:** A model that fixed [scan_after_load_exceeds_memory_budget](scan_after_load_exceeds_memory_budget.md).
- **Symptom:** An ordered scan of many overlapping column files writes temporary files of any size, whatever the node's `disk_budget`.
- **Cause:** Nothing counted them.
- **Fix:** Each spilled range is reserved from one counter of the process before it is written. Beyond the `disk_budget`, the scan fails with 53100 and names it.
- **Limits:** The counter is separate from those of the node's other files, as `temp_file_limit` is, so their sum can exceed the budget. See [scan_spill_ignores_other_files](scan_spill_ignores_other_files.md).
- **Cost:** Such a scan fails until compaction has merged the files.
- **Tests:** `tests/tiering/regressions/test_scan_spill_exceeds_disk_budget.py`.
