# restart_during_removal_needs_removed_member

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** Members that stop 10 ms after the leader proposes the removal elected no leader in 60 s. With 1 s they elect one. The test cannot tell whether the removal had committed.
- **Cause:** The fix of [restart_waits_for_removed_member](restart_waits_for_removed_member.md) does not cover this case.
- **Fix:** None was tried.
- **Tests:** `tests/log/regressions/test_restart_during_removal_needs_removed_member.py`, expected to fail.
