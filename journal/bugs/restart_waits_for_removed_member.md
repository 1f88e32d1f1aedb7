# restart_waits_for_removed_member

- **Found by:** A model that tested the fixes of the log's membership.
- **Symptom:** After a replacement by a standby with no later entry, a restart of all members elects no leader: they wait for the replaced node.
- **Cause:** A commit index reaches the disk only with the next entry, so the removal counts as uncommitted after the restart.
- **Fix:** The leader appends an empty entry at its next tick after a change of the members has committed.
- **Cost:** One entry for each change.
- **Tests:** `tests/log/regressions/test_restart_waits_for_removed_member.py`.
- **A stop before that entry:** [restart_during_removal_needs_removed_member](restart_during_removal_needs_removed_member.md).
