# A cluster that was paused during a restore acknowledged commits when it resumed

- **Found by** a model that tested the fixes of storage.
- **Symptom:** up to 8 of 8 commits that were sent after the restore succeeded on the old cluster.
- **Cause:** the commits were sequenced before the first poll of the replacement marker had returned.
- **Fix:** a log node that has seen the marker turns commits away until the fence is logged. So does one that has just started or not run for a second, until it has an observation younger than the restore's wait, and for at most 5 s. Clients repeat those commits.
- **Limit:** a commit that was sequenced before the pause can still be acknowledged after it. The restore drops it like any commit above the watermark.
- **Cost:** if the bucket is unreachable, a leader that has just started or resumed delays commits by up to 5 s (counted).
- **Tests:** `tests/operations/regressions/test_replaced_cluster_resumes_and_commits.py`, `pause_delays_commits_until_an_observation_or_the_timeout`.

This fix and its unit test were removed when a restore began to [retire the old log](replaced_cluster_acknowledges_commits.md). The cluster test now takes away the log nodes' directories first, since the restore is refused otherwise.
