# The cleanup of a canceled index build raced with its completion

- **Found by** a model that tested the documented caveats.
- **Symptom.** A node paused while it cleaned up a canceled CREATE INDEX CONCURRENTLY, and another completed the index. `waterline purge` then dropped the valid index's storage: look-ups found no row, and inserts failed with 40001.
- **Cause.** The cleanup checked that its job was open, and then committed `EndIndexMaintenance`. The leader accepted the `Abort` of a job that had ended.
- **Fix.** From cluster version 5 the leader rejects a commit that has such an `Abort` and another catalog change. The completion has one too, so only the first of the two commits. A starting node restores the mark of a valid index that has not been purged. A scan of storage that an earlier purge dropped still returns no rows: page servers do not know when a table was dropped, and reads below a drop are valid. The changelog has the check.
- **Cost.** None.
- **Test.** `tests/indexes/regressions/test_superseded_build_cleanup_races.py`.
