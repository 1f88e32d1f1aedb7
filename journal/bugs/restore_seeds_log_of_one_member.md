# restore_seeds_log_of_one_member

- **Found by:** A model that reviewed the design.
- **Symptom:** After standbys had replaced two members, `waterline restore` gave three log nodes a log of one member, and `status` said healthy.
- **Cause:** A promoted standby keeps `standby = true`, and the restore took the members from those flags.
- **Fix:** With standbys in the configuration, a restore refuses to create fewer members than three, or than the old log's registry has, and says which flags to remove.
  Choosing the standbys itself was rejected: the runs on several machines, and each node with an empty disk, must derive the same members from the file.
  The leader reports a log of fewer than three members beside a standby, which also finds the clusters that were already restored so.
- **Cost:** One edit of the configuration before such a restore.
- **Tests:** `tests/operations/regressions/test_restore_seeds_log_of_one_member.py`, `tests/log/test_recovery_after_replacements.py`.
