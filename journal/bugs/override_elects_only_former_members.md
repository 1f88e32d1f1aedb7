# override_elects_only_former_members

- **Found by:** A model that tested the operator's tools.
- **Symptom:** While all members were down with intact disks, the override let two replaced nodes elect a leader. The cluster was fenced, and the advised restore kept 1 of 100 acknowledged rows.
- **Cause:** The command took the members from the running nodes alone, and each had an outdated list or an empty disk.
- **Fix:** It also requires a running majority of a membership in the bucket's registry, and otherwise names those members. The status of such a node still names only the members that it knows.
- **Cost:** The command fails at once without the object store, where the election used to wait for it.
- **Tests:** `tests/log/regressions/test_override_elects_only_former_members.py`.
