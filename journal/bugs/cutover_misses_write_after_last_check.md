# cutover_misses_write_after_last_check

- **Found by:** A model that fixed [the cutover's earlier window](cutover_misses_late_source_write.md), by reading.
- **Symptom:** A row that the source committed between the cutover's last marker and its exit was absent, and the command succeeded.
- **Cause:** Nothing stopped or observed writers while the worker was stopped, the slot dropped and the target committed.
- **Fix:** One session holds a SHARE lock on every published table from before the last check. It drops the slot, so a lost lock keeps the slot, and
  its commit, which drops the publication, is the last step on the source. A waiter would commit afterwards, so it fails the cutover. Sequences and new
  relations cannot be locked, and are compared again before the slot's drop and before that commit. A rerun without the slot compares under the same lock.
  Dropping the publication in another session was rejected: an event trigger that writes an audit table would wait for the lock.
- **Cost:** A VACUUM against wraparound makes the cutover fail until it has ended. A write that arrives after the slot's drop needs a new migration.
  Only the removal of the state directory follows the release of the lock.
- **Tests:** `test_cutover_misses_write_after_last_check.py`. `test_migrate_cutover.py` kills the cutover after each step and then writes.
