# A repeated `restore --log-node` gave the log nodes two cluster ids

Found by a model that tested the fixes of restores.

**Symptom.** Running the command again for the last log node started a second restore, and the cluster elected no leader.

**Cause.** A regression of 7acc8c9. Once every node had a marker, the next run counted as a new restore, because the log might have run. Markers of emptied directories counted too.

**Fix.** A run for only some of the log nodes always joins a restore that no metadata service has taken over. A run for all of them still draws a new id.

**Cost.** If a restored log ran without its metadata service, lost all disks and is restored again node by node, it keeps its id, as it did on a0916a8.
A disk from between the two restores is then not refused.

**Test.** `tests/operations/regressions/test_repeated_restore_splits_log.py`, which fails on d368815.

The [member registry](replaced_cluster_acknowledges_commits.md) removed that cost: a run joins a restore only if its log nodes have never registered in it.
