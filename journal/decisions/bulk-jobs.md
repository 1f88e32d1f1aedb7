# Bulk jobs: loads that exceed the log

## Problem

Intents stay in the log until their commit. A COPY, index build or rewrite above 70% of the log's budget failed with 53100, which at the default
budget is about 85 million orders. Page servers stored every loaded row, and a load beyond their disk paused replay. Bulk writes and orders shared one
queue and one limit, so with a slow transcoder 5,305 orders and refunds got 53100 in one run of `bench.failover transcoder-backlog`.

## Options

The alternatives were reasoned about and not built.

| Question | Rejected | Chosen |
|---|---|---|
| Who writes the files | Compute nodes, directly: the log would no longer be the only write path. The transcoder, from rows: one process folds 110 to 200 MB/s | Compute nodes encode, and the transcoder only uploads |
| Where staged files are listed | One object for each task, and a collector that skips the tables of open jobs: a second source of truth, which restores and pins must also know | In the manifest, outside `tables`. The collector, restores and pins did not change |
| Unit in the log | A file in one record: an order would wait for the sync of megabytes. Blocks admitted one by one: incomplete files hold back truncation, so a full log deadlocks | Blocks of 256 KiB, admitted by file |
| A single statement | A job of one task: more records, and an expiry for abandoned ones | The files belong to the transaction, and end with its session |
| COPY into an empty table | Excluding other writers: PostgreSQL does not, and parallel loaders would serialize | Row locks as before. A concurrent insert only makes the table's few rows cold |
| The rows' LSN | A new descriptor field | `max(stored LSN, min_lsn)` |
| Reads just after the commit | Pausing replay until the fold, which stops all tables | Only the attached tables' requests are retried |
| A duplicate between two tasks | Decoding the key in the command, which knows neither types nor lines | Both tasks run again in one transaction, row by row, and PostgreSQL reports it |

## Wrong guesses

- The transcoder was to give each upload a new id, so that `min_new_file_id` needs no exception. But the checksums of filter slices are seeded with the id.
  They use only its random half, so the transcoder replaces the timestamp.
- A table lock was assumed to exclude every writer. A key reservation survives it, and its holder would insert a key that the job has attached. The leader now compares the
  reservation's position with the table's last attachment. This was found by reading.
- Delaying each new bulk transaction for 5 s before its refusal made a test of 30 refusals take 162 s.
  Once a disk has been at that level for 5 s, they are refused at once.
- `write_lsns` cannot tell that a table is empty, because a restore clears it. The gateway scans for one row.
- A deletion in the layers from before the attachment would hide a loaded row, so a point read ignores it.

## Cost

`python -m bench.bulk_load` loads 4 million reference orders with one secondary index: 721 MB of CSV, three log nodes of 1 GiB, three compute nodes, no compactor, and 30 ms of
store latency. 163 MB passed through the log. One run of a development build, at a load average of 160 on 32 cores, took 17.9 s, or 40 MB/s.

| Role | CPU ms for each MB of CSV, with background work and ANALYZE |
|---|---|
| PostgreSQL | 20.8 |
| Gateways, which encode | 19.4 |
| Log nodes | 7.9 |
| Page servers | 3.9 |
| The command and psql | 3.5 |
| Object store, transcoder, others | 1.3, 1.0, 0.9 |

At 59 ms for each MB, 32 idle cores would reach at most 540 MB/s. The target of 400 MB/s is not measured. The log compresses the blocks a second time, and
page servers with more than 3/8 of the shards receive them unfiltered.

With the separate queues and limits, one run of `python -m bench.failover transcoder-backlog` on the same busy machine refused no order, kept 102% of the throughput,
and refused 10 of 75 bulk inserts. No bulk job ran in it.

A short transaction pays for one size comparison, a few look-ups in empty maps, and one byte in its submission.

## Not built

- Loading into a table with rows needs range locks, and a check of each unique index. The page servers' rule would also make the table cold.
- A statement still spills its whole write set on one compute node, and encodes on one core.
- An online index build can use `Begin`, `FinishTask` and `Attach`, but must also carry the deletes that writers make before the attachment.
- The simulator does not run jobs. `crates/transcoder/tests/tiering/bulk_jobs.rs` interleaves the production control state, folds and collector instead.
