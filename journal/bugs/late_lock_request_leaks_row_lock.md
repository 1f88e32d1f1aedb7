# late_lock_request_leaks_row_lock

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested the log and the locks.
- **Symptom:** After a page server's partition has healed, a row stays locked by a transaction that rolled back during it, so an UPDATE on the healthy cluster never ends (57014 after 20 s, instead of `UPDATE 1`). The transaction's first lock request arrives after the old owner has regained the shard.
- **Cause:** `Lock` (`crates/protocol/src/page.rs`) names no epoch, so `admit_request` (`crates/pageserver/src/locks/acquire.rs`) grants it under the new one. It rejects late requests only by `min_sequence`, but `abort_transaction` (`crates/client/src/channel/commit.rs`) sends `Release` only to the current owner and logs nothing. `Peer::disconnect` closes gracefully, so the kernel keeps sending. This is from reading the code; the failure does not show without the trigger.
- **Proposed fix:** A request that takes anything must name the epoch that it was routed by, and be refused under any other.
- **Tests:** `tests/pageserver/regressions/test_late_lock_request_leaks_row_lock.py`, marked as an expected failure.
