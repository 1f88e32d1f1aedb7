# late_lock_request_leaks_row_lock

- **Found by:** A model that tested the log and the locks.
- **Symptom:** After a page server's partition has healed, a row stays locked by a transaction that rolled back during it, so an UPDATE on the healthy cluster never ends (57014 after 20 s, instead of `UPDATE 1`). The transaction's first lock request arrives after the old owner has regained the shard.
- **Cause:** `Lock` (`crates/protocol/src/page.rs`) names no epoch, so `admit_request` (`crates/pageserver/src/locks/acquire.rs`) grants it under the new one. It rejects late requests only by `min_sequence`, but `abort_transaction` (`crates/client/src/channel/commit.rs`) sends `Release` only to the current owner and logs nothing. `Peer::disconnect` closes gracefully, so the kernel keeps sending.
- **Fix:** The `min_lsn` of `Lock` and `ValidateReads` covers the layout that routed the request, and `admit_request` refuses one below the shard's epoch. That needs no new message. Clients of the previous release do not raise `min_lsn`, so the first fix started the check with cluster version 5, and left the hang until `waterline upgrade finalize`. The handshake already tells which builds support version 5, so the page server now exempts only the connections of the others. `ReserveKeys` needs none, because an abort record always ends it.
- **Limit:** A client or page server of the previous release still has the bug. Its restart for the upgrade frees the row. An abort record after each rollback that spans a change of owner would protect part of those cases, but not a request that ROLLBACK TO has released, so it was not built.
- **Cost:** An owner applies the client's layout before it grants a lock.
- **Tests:** `tests/pageserver/regressions/test_late_lock_request_leaks_row_lock.py` at cluster versions 4 and 5, `nothing_outlasts_its_epoch`, and the simulator's scenario `late-lock-requests` with the planted fault `grant-request-of-earlier-epoch`.
