# slot_disconnect_fails_lock_waiters

- **Found by:** A model that tested the fixes of the rolling upgrade.
- **Symptom:** After an idle creator of a slot had disconnected, 64 of 160 statements that waited for a table lock on a node of 39505730 got 40001.
- **Cause:** Since 00dc53c3 the snapshot's holders begin as peer sessions, and that release assumes lost locks if one exits in a transaction. The creator sent ROLLBACK only at its next statement or abort.
- **Fix:** It also sends ROLLBACK when it exits.
- **Cost:** None. If the creator's node is killed or paused, a node of 39505730 can still give that 40001, as after such a fault during DDL.
- **Tests:** `tests/feed/regressions/test_slot_disconnect_fails_lock_waiters.py`, which needs `WATERLINE_OLD_BINARY`.
