# restart_during_removal_needs_removed_member

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** Members that stop 10 ms after the leader proposes the removal elected no leader in 60 s. With 1 s they elect one. The test cannot tell whether the removal had committed.
- **Cause:** A commit index reaches the disks only with a later entry. Until then a restart finds the removal uncommitted, and the unanimous election needs the removed node. The fix of [restart_waits_for_removed_member](restart_waits_for_removed_member.md) only shortened that interval.
- **Fix:** The election exempts a member that the configuration omits, if the candidate's log has its removal and the number of members is even and at least four. A replacement always passes through such a number. A commit among 2k members is on k+1 disks, so on k of the voters', of which fewer are damaged. So the rule does not depend on whether the removal has committed.
- **Rejected:** The same for an odd number. With three members, a commit may be only on the omitted node and on one damaged disk, while the candidate has a removal that a later leader has overwritten. Only an operator removes a node from an odd number, so `waterline log remove` now returns only once the leader's disk records the commit.
- **Limits:** With six or more members, an omitted node that still runs could complete an election with the forgotten votes of two rolled-back disks. That needs a configuration that omits a member, which the log's assumptions exclude. If the removal has reached no disk, the node is still a member and is needed; an empty directory will do.
- **Cost:** A change of the members returns one tick and one sync later.
- **Tests:** `tests/log/regressions/test_restart_during_removal_needs_removed_member.py`, which now stops the leader at a fail point instead of after 10 ms. The simulator's scenario `interrupted-removal` also damages a disk and restarts the removed node.
