# Restoring to a time, and the speed of the copy

**Problem.** Users know when a bad statement ran, not its LSN. And the copy ran on one task, and read each byte twice.

## From a time to an LSN

| Option | Verdict |
|---|---|
| The manifests' own times | Only as exact as the fold interval, and of another clock. |
| Ask the log | It is truncated soon after a fold, and may be lost. |
| One entry for each millisecond | A time that a client reads just after its commit could fall before that commit. |
| **One entry for each log batch with a commit, in the fold's delta** | Chosen. Two varints, about 3 bytes before compression (computed). Checkpoints do not have them. |

A binary search over the deltas was [wrong after a clock step](../bugs/restore_time_after_clock_step.md). Reading them in order was right, but takes
one GET for each retained delta, or 86,400 for a day of folds. So the manifest keeps the greatest timestamp of each 32 deltas, about 20 bytes (computed), and a
look-up reads one such span. A fold travels in a message without a version, so its own control state says whether it has timestamps.

A time is refused unless the commits on both sides are known: otherwise the
log, a collected delta or an earlier format may have a commit that belongs on the other side.

## The copy

1.07 GB, mostly in files of 150 to 230 MB, in the built-in store with 30 ms of latency. Three alternating runs at a load average above 100 on 32 cores.
"Before" is a release build of 39505730, and "after" a development build of eb8734ee, from which the copy was ported. They were not repeated.

| | Seconds | CPU seconds of the command |
|---|---|---|
| Before, to another prefix | 14.5, 17.6, 13.6 | 2.6, 2.7, 2.1 |
| To another store: parallel files and ranges, verified on the way | 9.3, 8.0, 4.8 | 2.0, 2.5, 1.7 |
| To another prefix: `CopyObject`, then one parallel read | 7.4, 6.6, 5.6 | 1.3, 1.2, 0.8 |

The store shares the machine and its disk, and syncs each copy, so these runs do not show the command's limit. At one CPU second for each GB,
eight cores could verify more than a 25 Gbit/s link delivers. The goal of 20 GB in 60 s was not measured.

Dropping the read after `CopyObject` would make a restore independent of the network, but it would then succeed on a damaged backup.
Since that read is the main cost, a resumed run must skip it too, so each verified file has a marker.
The `object_store` crate copies only within one bucket and without ranges, so other buckets and files above 5 GiB are streamed,
in the 16 MiB parts in which they were first written. The earlier 10 MiB parts reached S3's limit of 10,000 at 97 GiB.
