# revoked_lock_blocks_holder_after_failover

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested the log and the locks.
- **Symptom:** After a page server failover, a transaction that holds a row cannot update it, because a bulk UPDATE gets back the provisional lock that it had given up; the two deadlock with 40P01, where both succeed without the failover.
- **Cause:** `ConflictResolver::resolve_conflict` (`crates/client/src/cluster/lock_conflicts.rs`) revokes the slot, but leaves the row in `LockRegistry`, so `build_report` reports it. At the new owner, `check_recovered_holder` (`crates/pageserver/src/locks/recovery.rs`) makes the real holder wait for it. This is from reading the code; the failure does not show without the trigger.
- **Proposed fix:** A report must have only locks that their transaction may still rely on. Remove a row from the registry when its slot is revoked, and refuse to record a released request.
- **Tests:** `tests/pageserver/regressions/test_revoked_lock_blocks_holder_after_failover.py`, marked as an expected failure.
