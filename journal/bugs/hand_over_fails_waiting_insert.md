# hand_over_fails_waiting_insert

- **Found by:** A model that tested client histories.
- **Symptom:** A hand-over failed transactions whose INSERT had waited for a duplicate key and held no lock.
- **Cause:** The commit named the epoch under which a probe had been answered, although the owner saw no lock and gave the shard away.
- **Fix:** A confirmed request that leaves no lock leaves no epoch either. A shard that was asked and granted nothing is listed in the commit without an epoch, so outdated routes cannot fail it.
- **Cost:** None.
- **Tests:** `tests/transactions/regressions/test_hand_over_fails_waiting_insert.py`.
