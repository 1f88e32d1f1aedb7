# A cluster that was paused during a restore answered queries when it resumed

- **Found by** a model that tested the last fixes.
- **Symptom:** a SELECT and a `nextval` that were sent after the restore succeeded on the old cluster.
- **Cause:** the [check after a pause](replaced_cluster_resumes_and_commits.md) delayed only commits. The fence itself did not refuse sequence records.
- **Fix:** the check delays all that the fence refuses: commits, read positions, and now sequence records. The driver reads its clocks after it has taken a step's requests, so a pause between the two is noticed.
- **Limit:** a compute node still hands out the values of a sequence range that it holds.
- **Cost:** if the bucket is unreachable, a leader that has just started or resumed delays reads too by up to 5 s (counted).
- **Tests:** `tests/operations/regressions/test_replaced_cluster_resumes_and_reads.py`, `pause_delays_commits_until_an_observation_or_the_timeout`.

This fix and its unit test were removed when a restore began to [retire the old log](replaced_cluster_acknowledges_commits.md). The cluster test now takes away the log nodes' directories first, since the restore is refused otherwise.
