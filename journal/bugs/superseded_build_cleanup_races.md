# The cleanup of a canceled index build raced with its completion

- **Found by** a model that tested the documented caveats.
- **Symptom.** A node paused while it cleaned up a canceled CREATE INDEX CONCURRENTLY, and another completed the index. `waterline purge` then dropped the valid index's storage: look-ups found no row, and inserts failed with 40001.
- **Cause.** The cleanup checked that its job was open, and then committed `EndIndexMaintenance`. The leader accepted the `Abort` of a job that had ended.
- **Fix.** The leader rejects a commit that has such an `Abort` and another catalog change. The completion has one too, so only the first of the two commits. The first fix applied this only from cluster version 5, which was needless, since it changes no record. A leader of the previous release still accepts both, so `waterline purge` no longer trusts the mark: the metadata service drops only what `pg_index` lists as not ready. A starting node restores the mark of a valid index. A scan of an index without storage fails with XX002. Page servers cannot tell a dropped index from an uncommitted one, so the compute node checks its copy of the control state's ids. Leaving the job open at version 4 was rejected: a resumed build would repeat a duplicate key's error without end.
- **Under a leader of the previous release.** At version 4 the cleanup uses two preconditions that this leader checks. It requires the catalog's history to be unwritten since it found the job open, which an earlier completion fails, and retries up to 8 times. It also counts as a write of the indexed table, which fails the `RequireUnwritten` of a later completion. Neither needs a change in the completing node. The lock on the catalog's head was rejected: a completion of the previous release does not check its job under that lock. Omitting the mark was too: a purge could still drop the index between the cleanup and a later completion. If the canceled build and the leader both run the previous release, no new node takes part in the cleanup, and the mark can still be wrong.
- **Cost.** 256 KB of shared memory, and one load at the start of an index scan. While the metadata service runs the previous release, a purge leaves the entries of an unmaintained index.
- **Test.** `tests/indexes/regressions/test_superseded_build_cleanup_races.py`, `tests/upgrade/test_damaged_indexes.py`. The cases with the real earlier leader need `WATERLINE_OLD_BINARY`.
