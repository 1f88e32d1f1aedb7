# increment_convoy

- **Found by:** The work of eb8734ee, which is [unreleased](../decisions/unreleased-work.md). Main has the bug too.
- **Symptom:** After a lock of over a second on a hot row, a slow network can keep the row's rate low until its load falls.
- **Cause:** Its waiting increments run one at a time with exclusive locks, and delay the next increments in turn.
- **Fix:** [Lock-free commits](../decisions/lock-free-commits-on-compute-nodes.md). An increment waits at the log leader and runs when the current holder ends, ahead of the owner's queue. The expired ones still run one at a time, but no longer make the next ones expire.
- **Cost:** A lock holder in that queue marks its row again after the grant, which takes one round trip to the leader.
- **Tests:** `tests/transactions/regressions/test_increment_convoy.py`.
