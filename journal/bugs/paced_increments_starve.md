# paced_increments_starve

- **Found by:** A model that reviewed the log's half of lock-free commits, by reading and then on a cluster.
- **Mechanism:** [Lock-free commits](../decisions/lock-free-commits.md), beside [backpressure](../decisions/backpressure.md).
- **Symptom:** While writes were paced, nine in ten waits of an increment for a mark timed out. Increments of rows that blocks also locked took 2 s at the 90th percentile, where other writes took 0.2 s. No update was lost.
- **Cause:** A commit that a holder's decision had unblocked joined the queue of delayed writes again. The row's next holder marked it meanwhile. A commit whose wait had timed out also queued again before its abort.
- **Fix:** A commit that has waited for a mark skips the queue if the disks have space for it. Its bytes still count against the allowance.
- **Tests:** The first two in `crates/log/src/node/lock_free/tests.rs`.
