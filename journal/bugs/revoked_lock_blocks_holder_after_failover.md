# revoked_lock_blocks_holder_after_failover

- **Found by:** A model that tested the log and the locks.
- **Symptom:** After a page server failover, a transaction that holds a row cannot update it, because a bulk UPDATE gets back the provisional lock that it had given up; the two deadlock with 40P01, where both succeed without the failover.
- **Cause:** `ConflictResolver::resolve_conflict` (`crates/client/src/cluster/lock_conflicts.rs`) revokes the slot, but leaves the row in `LockRegistry`, so `build_report` reports it. At the new owner, `check_recovered_holder` (`crates/pageserver/src/locks/recovery.rs`) makes the real holder wait for it.
- **Fix:** The registry records each revocation, and a report omits the provisional locks that it names. Removing the row would not do, because a revocation can precede the record of its grant. A lock that a claim may displace is not recorded, and a release first ends the background request that it covers.
- **Cost:** 16 bytes of the registry's limit for each revocation.
- **Tests:** `tests/pageserver/regressions/test_revoked_lock_blocks_holder_after_failover.py`.
