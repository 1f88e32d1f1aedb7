# Running nodes kept the commits that an override had dropped

- **Found in** the project's own docs, which told the operator to restart them.
- **Symptom:** after `waterline log accept-data-loss-risk` with an old disk, no insert of a lost key succeeded. By reading: with a bucket ahead of the log, the metadata service would resume once the log's LSN had passed the watermark, and the commits below it would never be folded.
- **Cause:** the log assigns the lost positions again, and only page servers' checkpoints and copies knew of timelines.
- **Fix:** the handshake carries the timeline, so the log refuses older processes from the moment its term changes, and each of them executes itself again. The timeline's first record fences the log until a metadata service has taken over the manifest. Manifests name their writer's timelines, and one whose watermark is past the divergence is refused. Writers are ordered by timeline, then by epoch. A timeline's number is the Unix time, since the disks may have lost an earlier override too.
- **Rejected:** restarting only the processes that saw a lost LSN. A process also learns rows from its peers.
- **Wrong guess:** the bucket was compared by position alone, so an uncommitted tail that reached the watermark passed. That was [reproduced and fixed](override_accepts_diverged_log.md).
- **Cost:** every override closes all connections, makes all rows cold, and needs a metadata service and the object store. Format and protocol 3 gained a field and a record. Each node asks the leader once a second (counted).
- **Tests:** `tests/log/regressions/test_override_keeps_lost_commits.py`.
