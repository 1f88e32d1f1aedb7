# restart_waits_for_removed_member

- **Found by:** A model that tested the fixes of the log's membership.
- **Symptom:** After a replacement by a standby with no later entry, a restart of all members elects no leader: they wait for the replaced node.
- **Cause:** A commit index reaches the disk only with the next entry, so the removal counts as uncommitted after the restart.
- **Fix:** Open, and not tried. The leader should append an empty entry once a change of the members has committed.
- **Cost:** None yet.
- **Tests:** `tests/log/regressions/test_restart_waits_for_removed_member.py`.
