# A queued preload failed reads that needed no request

- **Found by:** The model that tested row blocks, by reading. It was never released.
- **Mechanism:** [Row blocks](../decisions/row-blocks-and-key-ranges.md).
- **Symptom:** While the object store failed, a read of a cached row and an insert check failed if their file was queued for a preload. A failed preload is queued again every 10 s.
- **Cause:** A read loaded its queued data and delete files before it looked in the caches, and returned that load's error.
- **Fix:** `expedite_preload` leaves a file whose directory is cached to the general path.
- **Tests:** `cached_row_and_insert_check_do_not_depend_on_a_queued_preload` in `crates/columnar/tests/files/row_blocks.rs`. Its case for data files failed without the fix.
