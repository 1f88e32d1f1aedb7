# stale_row_reservation_blocks_writers

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested the log and the locks.
- **Symptom:** After a shard has left a page server and returned, an UPDATE of a row that nobody holds never ends on a healthy cluster (57014 after a 20 s `statement_timeout`, instead of `UPDATE 1`). A statement whose row was reserved for an increment must span the move and not commit under that reservation.
- **Cause:** `LockTable::set_epochs` (`crates/pageserver/src/locks/release.rs`) drops the row and range locks of a lost shard, but not `reservations.rows`. The client's direct `Release` goes only to the new owner. Back at the old one, every grant names the dead holder. `revoke_reservation` (`crates/client/src/cluster/reservations.rs`) treats "superseded in its slot" as success, although no abort record is appended, so `lock_reserved_targets` repeats without a delay or limit. This is from reading the code; the failure does not show without the trigger.
- **Proposed fix:** Nothing that was granted under an epoch may outlive it: drop reservations in `set_epochs`. A requester that finds a holder decided should make the owner end it.
- **Tests:** `tests/pageserver/regressions/test_stale_row_reservation_blocks_writers.py`, marked as an expected failure.
