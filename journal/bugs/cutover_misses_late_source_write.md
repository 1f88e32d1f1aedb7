# A cutover misses a write after its last marker

Found by a model that tested the documented caveats.

- **Symptom.** A row that the source committed while the cutover finalized the target was absent, and the command reported success.
- **Cause.** The count of changes preceded the second schema dump and the finalization, which waits for the target's readers. The slot was then
  dropped unread.
- **Fix.** The finalization is an open transaction of the target. After it come the checks of the schema, the open writers, the stream, the sequences
  and the set of relations; then the drop of the slot, which waits at most 1 s for a lock; then the commit. A failed check rolls the finalization
  back, so the migration continues. Peeking at the slot was rejected: it lacks what the receiver has confirmed, and decodes from `restart_lsn`. A
  commit after the last marker, normally a fraction of a second before the exit, was [fixed later](cutover_misses_write_after_last_check.md).
- **Cost.** Three more queries. The target's tables with suspended objects are locked during the checks.
- **Tests.** `test_cutover_misses_late_source_write.py`, and `test_migrate_cutover.py`.
