# The override merged two histories

- **Found by** a model that tested deployment, TLS and configuration.
- **Symptom:** after `accept-data-loss-risk` with the disk of a deposed leader, all engines counted 196 refunds for 100 orders.
- **Cause:** the check assumed that log and bucket agree below the first record of the new timeline. But that record follows the leader's unreplicated suffix, which can reach past the watermark.
- **Fix:** before it first takes over in a timeline, the metadata service replays the log from its last watermark record to the bucket's watermark, and compares the commit positions and the sessions' outcomes. Fencing whenever the watermark is above the disk's commit index would also refuse a follower whose last entries were right. The term of the watermark's entry would decide exactly, but is in neither the feed nor the manifest.
- **Cost:** one replay of those records (not measured). If the manifest of that watermark record is no longer retained, the cluster stays fenced.
- **Second fix:** two histories whose sessions had all ended, and whose last commits to each table had equal LSNs, looked alike. That reproduced at the first attempt, with two runs from one copy of the disks: the override succeeded. Format 4 has the last commit's timestamp in microseconds, which is now compared too. A record for each new leader would decide without a clock, but needs a record type and an LSN for each election. Here the clock only tells two entries apart, so skew does no harm.
- **Tests:** `tests/log/regressions/test_override_accepts_diverged_log.py`, `tests/log/regressions/test_override_accepts_equal_positions.py`.
