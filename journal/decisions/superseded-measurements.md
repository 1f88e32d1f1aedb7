# Superseded measurements

These runs were in the manual. Later changes made them unrepresentative, or newer runs replaced them, and they were not repeated. They are kept as baselines.

## Workload shapes, on a0916a8 or earlier

### Method

The command starts a cluster with one compute node, three log nodes, three page servers and 30 ms of latency at the object
store. It also starts one durable PostgreSQL 18 server with the settings of `workload/postgres-cdc.sh`, but without standbys
unless `--replicated` is given. Waterline therefore writes three copies where PostgreSQL writes one. Each shape runs on the two
in turn. Results and table checksums must be equal, and `pgbench` scripts check each answer. `bench/shapes/shapes.py` has
the statements.

The tables at 20,000 and 1,000,000 rows predate the [backend pool](../../docs/guide/connections.md#sessions-and-backends); performance has current ones for reads by key.
Those tables are from a release build on an otherwise idle 32-core AMD EPYC virtual machine. Four groups of shapes ran at once,
each with all its servers and clients on 8 cores (`taskset`), on one disk. Each group ran three times with `--runs 1`.
Times are medians, Waterline's and then PostgreSQL's. Speed is PostgreSQL's time over Waterline's: the median and the range.

### Bulk writes

| Shape | Work | 20,000 rows: ms | Speed | 1,000,000 rows: ms | Speed |
|---|---|---|---|---|---|
| `copy` | COPY; a primary key and one index | 78 / 76 | 0.88 (0.88-1.15) | 2,871 / 4,301 | 1.48 (1.34-1.77) |
| `copy-uuid-keys` | Random UUID keys | 104 / 71 | 0.68 (0.67-0.82) | 3,025 / 4,253 | 1.38 (1.36-1.46) |
| `copy-1kb-rows` | A quarter as many rows, of 1 KB | 79 / 39 | 0.51 (0.49-0.54) | 2,413 / 1,929 | 0.80 (0.56-0.95) |
| `copy-6-indexes` | Three unique and three other indexes | 153 / 253 | 1.51 (1.46-1.92) | 7,393 / 18,854 | 2.49 (2.21-2.55) |
| `copy-foreign-key` | Ten rows for each parent | 91 / 209 | 2.52 (2.15-2.53) | 3,963 / 12,041 | 3.07 (2.85-3.30) |
| `create-index` | On a `numeric` | 47 / 17 | 0.35 (0.28-0.38) | 1,136 / 471 | 0.41 (0.41-0.46) |
| `create-unique-index` | On 32 random characters | 55 / 17 | 0.31 (0.31-0.40) | 1,419 / 592 | 0.42 (0.35-0.48) |
| `update-all` | Every row | 85 / 198 | 2.42 (1.63-2.68) | 3,127 / 9,801 | 3.21 (3.01-3.46) |
| `update-indexed-column` | Half of the rows | 81 / 68 | 0.82 (0.69-1.08) | 2,313 / 3,864 | 1.80 (1.43-1.80) |
| `update-join` | A tenth of the rows | 40 / 29 | 0.70 (0.59-0.75) | 1,537 / 1,926 | 1.29 (1.18-1.29) |
| `upsert` | A tenth as many rows; half conflict | 37 / 21 | 0.57 (0.40-0.94) | 1,279 / 1,372 | 1.10 (0.77-1.29) |
| `delete-half` |  | 54 / 14 | 0.25 (0.22-0.26) | 1,690 / 479 | 0.28 (0.24-0.30) |
| `delete-6-indexes` | A tenth of the rows | 45 / 7.8 | 0.18 (0.14-0.18) | 1,339 / 211 | 0.17 (0.15-0.20) |
| `delete-cascade` | A twentieth of the parents | 23 / 14 | 0.61 (0.41-0.70) | 825 / 413 | 0.58 (0.47-0.62) |
| `lock-tenth` | SELECT FOR UPDATE of a tenth | 23 / 5.7 | 0.25 (0.22-0.25) | 805 / 194 | 0.25 (0.21-0.25) |

| Gap | Reason | Limit of this design |
|---|---|---|
| `copy-1kb-rows` | Rows enter the log only at the commit, so parsing and replication do not overlap. The log leader's thread copies each byte several times, and is busy for nearly the whole commit. | Parsing and spilling take about half of the time. Equal speed needs a commit that is 1.7 times as fast. |
| Deletes | Each row and each of its index entries is a replicated write, and unique entries are also locked. PostgreSQL marks the row, and leaves the rest to VACUUM, which is not timed. | At the 1.4 µs for each key of `copy`: 0.33 for `delete-half` and 0.25 for `delete-6-indexes`. |
| Index builds | One backend encodes, sorts and commits the entries. PostgreSQL sorts in up to three processes and writes one copy. | They already take no longer for each key than `copy`. More needs a parallel build. |
| `lock-tenth` | A scan that locks or changes rows reads all their columns, without workers. Locks are on other servers. | Not computed |
| 20,000 rows | A commit, and a schema change for an index, cost several round trips and syncs. | Not computed |

#### At 200,000 rows

Release builds of 10c3cd80 and a0916a8, alone on a 32-core AMD EPYC virtual machine, in three and two alternating runs of
`cargo xtask bench-shapes --rows 200000 --runs 1 --only '^(copy|update-all|update-join|upsert|delete-half|lock-tenth)$'`.
The host was contended in one run of 10c3cd80.

| Shape | 10c3cd80: ms | Speed | Speed of a0916a8 |
|---|---|---|---|
| `copy` | 546 / 731 | 1.28 (1.24-1.37) | 1.595 (1.59-1.60) |
| `update-all` | 692 / 1,558 | 2.59 (2.25-2.79) | 2.77 (2.59-2.95) |
| `update-join` | 396 / 301 | 1.13 (0.74-1.22) | 1.22 (1.10-1.34) |
| `upsert` | 298 / 196 | 0.74 (0.62-0.77) | 0.825 (0.80-0.85) |
| `delete-half` | 377 / 82 | 0.22 (0.19-0.24) | 0.34 (0.31-0.37) |
| `lock-tenth` | 160 / 54 | 0.34 (0.19-0.35) | 0.315 (0.25-0.38) |

Statements that [are not batched](../../docs/reference/workload-shapes.md#what-is-batched), such as a bulk UPDATE with a BEFORE trigger, were not timed.

### Short transactions

Sixteen `pgbench` clients run one statement for each transaction.

| Shape | Work | 20,000 rows: ms | Speed | 1,000,000 rows: ms | Speed |
|---|---|---|---|---|---|
| `insert-uuid-keys` | 16,000 rows | 1,942 / 864 | 0.46 (0.44-0.53) | 1,744 / 897 | 0.51 (0.51-0.54) |
| `insert-1kb-rows` | 16,000 rows | 2,119 / 1,008 | 0.49 (0.45-0.53) | 2,287 / 1,086 | 0.49 (0.39-0.52) |
| `insert-6-indexes` | 16,000 rows | 1,867 / 1,234 | 0.67 (0.56-0.70) | 1,901 / 1,192 | 0.61 (0.50-0.78) |
| `insert-foreign-key` | 16,000 rows | 2,020 / 958 | 0.47 (0.47-0.47) | 2,338 / 1,018 | 0.42 (0.42-0.44) |
| `update-by-key` | 16,000 rows | 1,808 / 847 | 0.47 (0.43-0.59) | 2,126 / 1,196 | 0.55 (0.49-0.63) |
| `read-key-simple` | 32,000 reads; simple protocol | 1,735 / 728 | 0.42 (0.41-0.44) | 1,860 / 722 | 0.39 (0.35-0.39) |
| `read-key-extended` | 32,000; extended protocol | 1,797 / 720 | 0.40 (0.39-0.46) | 1,919 / 814 | 0.42 (0.42-0.44) |
| `read-key-prepared` | 32,000; prepared, as are the others | 1,700 / 515 | 0.28 (0.26-0.32) | 1,652 / 549 | 0.33 (0.29-0.34) |
| `read-1kb-rows` | 32,000 | 1,531 / 463 | 0.31 (0.28-0.32) | 1,970 / 604 | 0.31 (0.29-0.31) |
| `read-unique-index` | 32,000 | 2,169 / 501 | 0.23 (0.22-0.24) | 3,130 / 603 | 0.21 (0.19-0.22) |
| `read-100-by-key` | 8,000 ranges | 680 / 173 | 0.23 (0.23-0.27) | 761 / 204 | 0.27 (0.26-0.28) |
| `read-10-by-index` | 16,000 ranges | 1,032 / 288 | 0.28 (0.26-0.30) | 1,528 / 311 | 0.21 (0.20-0.21) |
| `read-20-owners` | 1,600 lists of 20 ranges | 349 / 79 | 0.21 (0.20-0.24) | 753 / 119 | 0.17 (0.16-0.17) |
| `read-50-with-join` | 3,200 pages | 376 / 120 | 0.32 (0.30-0.33) | 628 / 141 | 0.23 (0.22-0.25) |

These are bound by the number of times that a statement passes from one process to another, and the cores are about half
idle. A read must see every acknowledged write without trusting a clock, so even a cached row waits for a majority of the log.

| Statement | Passes | Speed if each costs the same |
|---|---|---|
| Any read on PostgreSQL | 2: to the backend and back | 1 |
| A read by key, or of a short range | 6: to the backend, to the gateway, to two log nodes and a page server at once, and back | 0.33 |
| A read through a secondary index, or a join | 10, since the rows follow their index entries | 0.20 |

A read costs a second round trip if its row changed just before it. For a range or an absent key, any write to the table
counts, or to a table whose storage id is equal modulo 64. REPEATABLE READ, long scans and lists of ranges always get their
position first. A query's range of at most 128 values of an integer primary key is read by key once the row cache has one of its rows, except in
SERIALIZABLE. It then needs no page server if the cache has a row for each value. A write waits for a lock owner and then for two of three logs, where PostgreSQL waits for one disk.

### Scans and reports

The reports are those of `workload/reports.sql`, on that many orders. A hot query has just run once. A cold one follows
`waterline tier --evict` and a restart of the compute node, while PostgreSQL's tables stay in memory.

| Shape | Work | 20,000 rows: ms | Speed | 1,000,000 rows: ms | Speed |
|---|---|---|---|---|---|
| `scan-count` | One filter | 13 / 2.1 | 0.18 (0.13-0.23) | 80 / 43 | 0.53 (0.53-0.65) |
| `scan-all-columns` | A hash of every row | 21 / 16 | 0.86 (0.76-0.89) | 360 / 207 | 0.56 (0.49-0.62) |
| `scan-uuid-keys` | A grouped sum | 15 / 4.2 | 0.27 (0.25-0.38) | 188 / 99 | 0.55 (0.45-0.61) |
| `scan-1%-by-index` |  | 1.3 / 0.4 | 0.38 (0.29-0.44) | 8 / 12 | 1.43 (1.07-1.50) |
| `join-1%-by-key` |  | 2.2 / 0.7 | 0.32 (0.27-0.33) | 54 / 34 | 0.63 (0.39-0.73) |
| `report-1-hot` |  | 39 / 19 | 0.45 (0.36-0.66) | 1,091 / 716 | 0.69 (0.61-0.72) |
| `report-2-hot` |  | 18 / 2.2 | 0.12 (0.11-0.24) | 47 / 55 | 1.15 (1.07-1.31) |
| `report-3-hot` |  | 139 / 79 | 0.64 (0.57-0.70) | 6,510 / 5,389 | 0.83 (0.79-0.84) |
| `report-4-hot` |  | 24 / 8.2 | 0.36 (0.28-0.42) | 556 / 523 | 0.91 (0.82-0.94) |
| `report-5-hot` |  | 18 / 2.0 | 0.12 (0.10-0.18) | 269 / 104 | 0.43 (0.33-0.61) |
| `report-1-cold` |  | 132 / 19 | 0.15 (0.13-0.20) | 1,255 / 879 | 0.70 (0.49-0.91) |
| `report-2-cold` |  | 107 / 5.8 | 0.05 (0.05-0.06) | 170 / 55 | 0.33 (0.32-0.38) |
| `report-3-cold` |  | 343 / 83 | 0.23 (0.18-0.31) | 6,675 / 5,363 | 0.77 (0.71-0.83) |
| `report-4-cold` |  | 126 / 12 | 0.10 (0.08-0.13) | 919 / 562 | 0.64 (0.57-0.83) |
| `report-5-cold` |  | 146 / 6.7 | 0.05 (0.03-0.05) | 456 / 104 | 0.23 (0.22-0.28) |

A table of fewer than 100,000 tiered rows is scanned on the page servers while it is hot, in whole rows, which a heap scan does not
copy at all. A larger one is scanned in the column files, whose values are converted to rows and then to PostgreSQL's. A cold
query of a small table adds 90 to 200 ms, which is three to seven times the object store's latency. The [query server](../../docs/guide/analytics.md) is the
faster way to run reports.

### A hot set larger than memory

`--memory-mb` sets the `memory_budget` of the compute node and of each page server, and PostgreSQL's `shared_buffers`. The
operating system still caches both systems' files, so this measures misses in their own caches, not disk reads.

These figures are from a development build, alone on 16 cores, with three runs each. A million rows take about 100 MB without
their index. Each process's [fixed memory](../../docs/internals/page-server.md#memory) exceeds its allowance at budgets this small.

| Shape | `--rows` | `--memory-mb` | ms | Speed |
|---|---|---|---|---|
| `read-key-prepared` | 1,000,000 | 32 | 1,542 / 444 | 0.28 (0.21-0.29) |
| `read-10-by-index` | 1,000,000 | 32 | 1,764 / 324 | 0.18 (0.16-0.19) |
| `update-by-key` | 1,000,000 | 32 | 1,736 / 454 | 0.26 (0.20-0.47) |
| `read-key-prepared` | 4,000,000 | 128 | 2,030 / 509 | 0.26 (0.24-0.29) |

A hot set must fit in 70% of the page servers' `disk_budget`. Beyond that, reads wait for the object store.

## Failures at 80% of the peak, before lock recovery

Release builds on three clusters of 11 virtual machines with 60 cores in all, and 2 million orders. A tenth of the load is the flash sale.

**Failures at 80% of the peak**, with 3,000 connections. The ranges are those of the three clusters.

| Fault | Longest pause in commits | Slowest transaction | Latency is normal again |
|---|---|---|---|
| The log leader is paused for 10 s | 0.5-0.6 s, and 0.2 s at its return | 2.1-3.2 s | Within 15 s of the start |
| The log leader is killed, and restarts | 0.1-0.2 s | 2.0-2.5 s | Within 10 s |
| A page server is paused for 10 s | Under 0.1 s | 1.1-1.5 s | Within 5 s of the start |
| A page server is killed, and restarts | None | 0.6-1.0 s | Within 10 s |
| A compute node is paused for 10 s | None on the others. Its open transactions get 40001 | 10.6 s | 10 to 30 s after its return |
| The transcoder, metadata service, compactor or query server is paused for 10 s | None | 0.3 s | Unaffected |
| The object store is paused for 60 s | None. Cold reads fail | 0.8 s, for hot rows | Within 5 s of its return |

## The slowest transaction in a failure, before lock recovery

The slowest transaction at 20,000 per second while a node fails and returns, in three runs of the development build on a shared 32-core machine:

| `cargo xtask bench --driver rust --rate 20000 --clients 2048 --threads 4 --orders 100000 --duration 6` | `--kill` | `--pause` |
|---|---|---|
| `log-leader` | 0.21, 0.23, 0.28 s | 0.65, 0.77, 0.92 s |
| `pageserver-1` | 0.17, 0.20, 0.20 s | 0.65, 0.67, 0.70 s |

## Two hours of steady load

**Steady state.** `pytest -s tests/tiering/test_tiering.py -k level_off --full-size` offers the returns mix at 300 transactions a
second for two hours, on 500,000 orders, with 60 s of retention and budgets of 512 MiB for the transcoder and the page
servers. Its 35,850 folds are as many as in 30 hours at the default interval. These are the medians of each quarter, from a release build alone
on a 4-core machine, in the form whose page servers have 64 MiB of disk. Each evicted over 110 layers. Memory is anonymous memory.

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Data in the manifest, MB | 77 | 117 | 158 | 198 |
| Files in the manifest | 76 | 79 | 86 | 81 |
| Files of rewrites of `orders` | 9 | 11 | 9 | 10 |
| Most delete files for one data file | 6 | 6 | 6 | 6 |
| Objects in the bucket | 7,336 | 7,454 | 7,636 | 7,597 |
| Checkpoint, KiB | 10 | 10 | 10 | 10 |
| GETs per cold key | 1.9 | 1.9 | 1.9 | 1.9 |
| Look-up, ms | 3.7 | 5.2 | 4.7 | 4.0 |
| Memory of the metadata service, MiB | 76 | 84 | 82 | 82 |
| Of the compactor | 269 | 261 | 256 | 274 |
| Of the transcoder | 51 | 58 | 59 | 59 |
| Of the largest log node | 245 | 278 | 281 | 278 |
| Of the largest page server | 106 | 113 | 120 | 122 |
| Of which its cache of column files | 29 | 31 | 34 | 36 |

The other form evicts everything at each sample, and has similar counts. It fails the test's check of memory ([known issue](../../docs/known-issues.md)), which allows 5% and 8 MiB between the second quarter
and the last. In a development build on a busy machine, two log nodes and the compactor rose by 11 to 12%. Each log node rose in one step, [probably](steady-state.md#the-fourth-two-hour-run) when the kernel filled its partly used huge pages.

## The stress test on 54 machines

One run of 185 s at 8cde82c: an optimized development build over TLS, on 54 virtual machines of 4 or 8 cores with a tunnelled
network. They ran 3 log nodes, 8 page servers, 24 compute nodes and the built-in object store (30 ms), with 15 client machines,
3,096 connections, 2 million loaded orders and a total `--rate` of 59,300.

The faults, each for up to 6 s: a split of the log leader, a page server and a compute node from the rest; a killed and a paused
log leader; a paused page server and compute node; power loss on a page server, a compute node, the machine of a transcoder and
a metadata service, and the object store; a one-way cut from the log to a page server and a compute node; and last, power loss
on all three log nodes within 1.3 s. Only the log nodes lost unsynced writes.

| Measure | Result |
|---|---|
| Violations, in 27 views | 0 |
| Acknowledged writes | 7,649,628; per second a median of 45,651 and a peak of 56,725 |
| Unknown outcomes | 230, of which 123 had committed |
| Rows in replies, snapshots | 20.9 million, 114 |
| Oldest snapshot that the catalog served | 59.0 s; 8.1 s with a new attachment |
| Longest pause in commits | 6.2 s |
| Commits with a cached read, after a hand-over | 4.6 million, 775,000 |
| Latency of a new order, faults included | p50 40 ms, p99 253 ms |
| Latency on the three busiest customers, about 40 writes a second each | p50 76 to 269 ms, p99 0.6 to 5.2 s |

`check` took 150 s on a machine with 8 cores and 32 GiB of memory.

## Performance on earlier builds

### Flash sale and CPU time

These figures are of earlier builds, in a closed loop. On 10c3cd80 the flash sale ran at 30,171 / 57,854 / 55,222 a second, with a p99 of 32 / 17 / 18 ms. On a0916a8
or earlier, on a machine that was not always idle, it ran at 11.4 / 14.6 / 8.4 times the peer's rate.

```sh
cargo xtask bench --clients 512 --duration 10 --orders 200000 --mix flash-sale --peer --peer-clients 128 --runs 3
```

| CPU µs per transaction on 10c3cd80, all replicas | Function form | Interactive form | Flash sale |
|---|---|---|---|
| Compute nodes | 216-296 | 911-1,503 | 243-360 |
| Waterline in all, with the load generator | 320-461 | 1,226-2,010 | 366-571 |

### Other workloads

`cargo xtask bench-suites` and `bench-logins`: a release build on 12 cores, in three runs of 5 s, while the machine's other cores were busy.
The table and the logins were measured on a0916a8 or earlier and not repeated.

| Workload | Per second | Compared with | Ratio |
|---|---|---|---|
| pgbench's TPC-B, 64 clients | 3,700-4,700 | The previous release | 0.81-1.14 |
| sysbench's `oltp_read_write`, 64 clients | 1,190-1,260 | The previous release | 0.83-1.00 |
| A checkout with foreign keys, triggers and UUID keys, 128 clients | 3,900-4,600 | The previous release | 1.17-1.33 |

Against the peer, `cargo xtask bench-suites --peer replicated --duration 3` gives 0.32 / 0.44 / 0.28 for TPC-C and 0.52 / 0.84 / 0.53 for TPC-B. Those runs are newer, and used a
development build on 12 cores of a busy machine.

5,000 clients log in without TLS in 0.73 to 0.95 s. A load of 10,000 transactions a second beside them has a p99 of at most 49 ms in any second.

### Distance to the roofline

All but the first row were measured on a0916a8 or earlier and not repeated.

| Limit | Roofline | Measured |
|---|---|---|
| CPU time of a function call, in all roles | 230 to 370 µs, estimated | 324 to 334 µs |
| A transaction block that holds its backend | 1.1 times the peer's rate, computed for 12 cores | 1.05 to 1.11 |
| Latency at a round trip of 2.3 to 4 ms | 11 to 18 ms: four round trips, a sync and batching | A median of 17 to 25 ms |
| The log leader | 266,000 to 317,000 commits a second alone | 182,000 on 31 servers |

`backend-pool.md`, `interactive-transactions.md`, `cluster-runs.md` and `roofline.md` derive these.

## One machine, on d4ddf0c5

A release build of d4ddf0c5 with default settings and one compute node, against the peer, `workload/postgres-cdc.sh`. Each had a 32-core AMD EPYC virtual
machine to itself and `pgbench`, in three alternating runs on a million warm orders. The invariants held after every run. Waterline's figures include
writing Parquet, while the peer discards its change stream. Rates are in thousands a second, and ratios are of medians.

| Highest open-loop rate at a hot p99 of 20 ms | Waterline | Peer, measured | Peer, credited | Ratio to credited |
|---|---|---|---|---|
| Standard mix, function form | 31.9 / 43.9 / 53.8 | 17.7 / 21.2 / 19.3 | 17.7 / 21.2 / 19.3 | 2.3 |
| Interactive form, prepared | 15.9 / 21.7 / 17.9 | 14.4 / 10.6 / 15.1 | 14.4 / 15.6 / 15.1 | 1.2 |
| Interactive form, unprepared | 14.8 / 10.6 / 15.4 | 8.6 / none / 7.5 | 9.8 / 10.8 / 11.0 | 1.4 |

The peer's p99 is noisy, so each of its runs is credited with at least 80% of its closed-loop rate.

| Closed loop, at the better client count | Waterline | Peer | Ratio | Waterline p99 ms | Peer p99 ms |
|---|---|---|---|---|---|
| Standard mix, function form | 45.9 / 62.8 / 63.0 | 21.1 / 25.3 / 22.8 | 2.8 | 15-21 | 15-19 |
| Interactive form, prepared | 22.9 / 25.8 / 25.5 | 17.2 / 19.5 / 17.9 | 1.4 | 37-44 | 13-15 |
| Interactive form, unprepared | 27.0 / 26.6 / 27.8 | 12.3 / 13.5 / 13.8 | 2.0 | 38-41 | 95-149 |
| Reads by key | 484 / 418 / 459 | 161 / 175 / 178 | 2.6 | 1.7-1.9 | 3.2-4.4 |

| One client, median | Function | Prepared | Unprepared | Reads by key |
|---|---|---|---|---|
| Waterline | 0.54 | 0.38 | 0.41 | 2.8 |
| Peer | 1.00 | 0.66 | 0.47 | 7.2 |

A function call runs on a warm backend that does not sleep. Each statement of a transaction block waits for storage, so put a hot transaction into a function.

### Method

The forms ran in the tables' order on one cluster, with `pgbench -j8` and the scripts in `workload/`: 70% `place_order`, 25% `update_status` and 5% `refund`.
*Hot* is the first two, and *unprepared* is `-M extended`. The closed loop ran for 5 s with 128 and with 512 clients, and for 2 s with one. The open loop then offered
85, 70, 55, 40 and 25% of the best rate for 7 s each, until one kept the p99. Each measurement followed a warm-up of 3 s and sampled a fifth of the transactions.

The steps are coarse: Waterline missed four steps of the interactive forms, at 18,600 to 21,900 a second, with a p99 of 20.2 to 21.2 ms. Mean steal time in `/proc/stat`
was 0.98 / 0.22 / 0.19 cores in Waterline's runs and 0.33 / 0.04 / 0.08 in the peer's.
