# interrupted_load_blocks_purge

- **Status:** Fixed.
- **Found by:** A model that reviewed the mechanism.
- **Mechanism:** [The load of resident tables](../decisions/loading-resident-tables.md).
- **Symptom:** While one file of a resident table was unreadable, `waterline purge` of any table timed out.
- **Cause:** A purge waits for the removal of unlinked layer files, and an interrupted load kept its file. By reading, it also kept the rows of a dropped table while a smaller table failed.
- **Fix:** Each pass first discards an interrupted load that a purge waits for, whose table is dropped, or that cannot be resumed.
- **Tests:** `test_purge_discards_interrupted_load` in `test_resident_load.py`.
