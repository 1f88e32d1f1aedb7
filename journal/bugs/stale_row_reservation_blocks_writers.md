# stale_row_reservation_blocks_writers

- **Found by:** A model that tested the log and the locks.
- **Symptom:** After a shard has left a page server and returned, an UPDATE of a row that nobody holds never ends on a healthy cluster (57014 after a 20 s `statement_timeout`, instead of `UPDATE 1`). A statement whose row was reserved for an increment must span the move and not commit under that reservation.
- **Cause:** `LockTable::set_epochs` (`crates/pageserver/src/locks/release.rs`) drops the row and range locks of a lost shard, but not `reservations.rows`. The client's direct `Release` goes only to the new owner. Back at the old one, every grant names the dead holder. `revoke_reservation` (`crates/client/src/cluster/reservations.rs`) treats "superseded in its slot" as success, although no abort record is appended, so `lock_reserved_targets` repeats without a delay or limit.
- **Fix:** `set_epochs` drops the row reservations, the revoked shards and the emptied range locks of a lost shard. A requester whose grants name one reservation for a second asks the log, and sends `EndTransactions` to the owner if the holder is decided. Its repetitions now have a delay.
- **Cost:** One request for the control state each second of such a wait.
- **Tests:** Row reservations have since been [replaced](../decisions/lock-free-commits-on-compute-nodes.md), and their test with them. What remains is `nothing_outlasts_its_epoch` in `crates/pageserver/tests/locks.rs`, and the simulator's scenario `late-lock-requests`.
