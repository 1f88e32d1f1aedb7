# late_lock_request_leaks_row_lock

- **Found by:** A model that tested the log and the locks.
- **Symptom:** After a page server's partition has healed, a row stays locked by a transaction that rolled back during it, so an UPDATE on the healthy cluster never ends (57014 after 20 s, instead of `UPDATE 1`). The transaction's first lock request arrives after the old owner has regained the shard.
- **Cause:** `Lock` (`crates/protocol/src/page.rs`) names no epoch, so `admit_request` (`crates/pageserver/src/locks/acquire.rs`) grants it under the new one. It rejects late requests only by `min_sequence`, but `abort_transaction` (`crates/client/src/channel/commit.rs`) sends `Release` only to the current owner and logs nothing. `Peer::disconnect` closes gracefully, so the kernel keeps sending.
- **Fix:** The `min_lsn` of `Lock` and `ValidateReads` covers the layout that routed the request, and `admit_request` refuses one below the shard's epoch. That needs no new message. Clients of version 4 do not raise `min_lsn`, so the check starts with cluster version 5. `ReserveKeys` needs none, because an abort record always ends it.
- **Cost:** An owner applies the client's layout before it grants a lock.
- **Tests:** `tests/pageserver/regressions/test_late_lock_request_leaks_row_lock.py`, `nothing_outlasts_its_epoch`, and the simulator's scenario `late-lock-requests` with the planted fault `grant-request-of-earlier-epoch`.
