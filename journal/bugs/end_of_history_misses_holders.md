# Ending the history reported erased rows as deleted while files held them

- **Found by:** A model that reviewed undo and branches. It was never released.
- **Mechanism:** [Undo by time](../decisions/undo-by-time.md).
- **Symptom:** The command succeeded although an old transaction or an unfinished index build kept the files, and a changed primary key stayed in the bucket and on page servers.
- **Cause:** The retention floor passes the leases of old snapshots and of jobs, and the command watched only the floor. Moved rows expire only after the floor has passed them, so their files were still current.
- **Fix:** It waits for old snapshots, names index builds, and repeats the purge while moved rows from before it remain. Its collections now exclude the periodic one, with which they raced to expire the same file.
- **Tests:** `test_old_snapshot_keeps_only_its_own_files` in `tests/tiering/test_old_snapshot.py`, and `test_end_of_history_erases_a_former_primary_key` in `tests/operations/test_undo.py`. No test has an index build.
