# ended_scans_retain_disk_budget

- **Found by:** A model that tested the fixes of the budgets.
- **Symptom:** After an ordered scan with LIMIT had spilled 32 to 42 MiB in a block, a temporary table of 80 MiB failed with 53100 under a `disk_budget` of 96 MiB. Scans that fail in savepoints accumulate their files until the transaction ends.
- **Cause:** Read, not traced. `Transaction::close_scan` only queues the cursor's id for the next `OpenScans`, and an aborted subtransaction ends no scan.
- **Regression:** The files were always retained, but count against other statements only since [scan_spill_ignores_other_files](scan_spill_ignores_other_files.md). That fix stays, because the files do occupy the disk.
- **Open:** No fix was tried. It needs a message at the end of a statement whose cursor has spilled, and scan states that belong to their subtransaction. The finder also saw the first scan after `waterline load` spill twice.
- **Tests:** `tests/tiering/regressions/test_ended_scans_retain_disk_budget.py`, expected to fail. The finder's controls, which end the block first, passed.
