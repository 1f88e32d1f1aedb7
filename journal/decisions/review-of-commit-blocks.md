# Review of commit blocks

No lost commit, wrong answer or crash was found. One memory bound did not hold, since [fixed](../bugs/aborted_increments_retain_chunks.md).

**The gap in the tests.** Only a proposal of over 384 records is divided by its size, and no test on real processes ensured one. `waterline-log-bench --faults` now pauses both followers for
150 ms, so that the pipeline fills and later commits share a proposal. It repeats that until a reader has seen one timestamp on more than 384 records, before each fault and after the last.
With the benchmark's default of 4 page servers no feed is filtered, since each reads 128 shards. The test uses 6.

| Tried on real processes | Result |
|---|---|
| 8 faults among divided proposals, with 50 customers: 4 kills and 2 pauses of the leader, a killed follower and an erased one | All 99,795 commits were delivered at their LSNs, and each increment applied once |
| Three log nodes of b3081022, replaced by kills under that load; finalization during a pause of the followers; two more kills of the leader. The patch for this is not committed | The same for 191,258 commits |
| b3081022 on a directory with control sections | It exits with "has format version 6; this build reads 1 to 5". The new build then rejoins from that directory |
| A whole cluster with `request_batching = "always"` and 2,048 clients of the Rust driver: the standard mix with the leader killed, and the flash sale with it paused | No failed transaction, and the invariants hold. The sizes of the proposals were not recorded |

Only read:

- A plain commit skips `apply_job_changes`, which does nothing without catalog changes. Table writes precede every record that reads or removes them.
- A proposal is no longer atomic. The cluster id and the first version need to be, and a proposal that changes the version is not divided. The coordinator's records are valid one by one.
  The runs above do not show whether a leader died with part of a proposal committed. The simulator divides proposals into entries of two records.
- The filter's cache is keyed by a batch's start. An empty batch would share that key with the next, but the feed never passes one.
- The cache of increments compares the full key, so a collision of hashes gives 40001. A commit's other writes are no longer a base for increments, which also gives 40001.
- A cancelled read discards its stream and keeps its position.

**Not fixed.** A block copies the row of each increment, and nothing limits how often a submission names one write. A compute node never does so twice, but a faulty client with the cluster's secret
could exhaust a log node's memory that way.
