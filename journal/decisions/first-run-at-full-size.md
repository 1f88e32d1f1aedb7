# The first run at full size

**Questions.** One machine has no disk for 500 million resident customers, and cannot offer the burst. Does the cluster hold the daily peak and the burst on 48 billion aged orders?
Do row blocks remove the refunds' p99 of seconds, and key indexes the fold's lag? What do lock-free commits gain where round trips cost 2 to 4 ms? What binds first?
A rehearsal on a quarter of the machines, with a fifth of the customers, comes first.

## Method

A release build of 21c271a2 with TLS on 47 virtual machines, of 8 cores unless stated: 3 log nodes, 12 page servers, 16 compute nodes, 3 store nodes of 4 cores with 30 ms of latency, a transcoder, a compactor with the
metadata service, 3 query servers and 8 clients. It took 156 core-hours, and two rehearsals 20. **The history was computed:** 48 billion aged orders of 500 million customers, served by a proxy on every machine, whose CPU time is
in the machines' figures. Customers and products were resident. Retention was 60 s, `max_scan_seconds` 120 and `resident_disk_percent` 35. Page servers had 24 GiB of memory and 20 of disk, query servers 26, and the other roles but the log 16.
**Each column is one run**, in the order peak, saturated, returns, blocks, leader, analysts, burst, ten minutes. Latencies come from 0.4 to 5% of the transactions. Until the analysts' column, two query servers were busy with first runs.

**Checks.** Before these loads, 277,486 acknowledged transactions were compared with their rows, and the reports on two ranges with the generator: all were exact. **The later loads and the analysts' results were not checked**, because the
store had filled by the end. No client got an error in any of them.

**Limits.** As in [the earlier tables](where-time-goes-on-separate-machines.md): the bare chain of four round trips, and the compute machines' cores divided by 290 µs, or 560 for blocks.

| | Daily peak | With 50 analysts | Burst, with them | Saturated | 10% old refunds | Blocks | Ten minutes, leader killed |
|---|---|---|---|---|---|---|---|
| Compute machines, connections | 4, 5,000 | 4, 5,000 | 16, 10,000 | 16, 10,000 | 16, 10,000 | 16, 5,000 | 16, 12,000 |
| Seconds | 25 | 90 | 90 | 20 | 18 | 15 | 600 |
| **Done, thousands a second** | 40.1 of 40 | 40.1 of 40 | 200.0 of 200 | **299** | 287 | 110 | **300.4** |
| Limit | 110 | 110 | 440 | 440 | 440 | 230 | 440 |
| **Hot p50, p90, p99 ms** | 7, 10, 20 | 8, 11, **18** | 13, 21, **49** | 22, 71, 96 | 27, 49, 74 | 46, 59, 83 | 34, 70, 110 |
| Slowest | 129 | 279 | 581 | 774 | 1,038 | 574 | 2,096 |
| Bare chain's p50, p99, in the first 18 s | 10, 26 | 11, 23 | 11, 34 | 13, 41 | 13, 46 | 14, 46 | 14, 42 |
| Refunds' p99 | 52 | 55 | 80 | 107 | 165 | 105 | 92 |
| Leader to a majority, mean ms | 2.5 | 2.6 | 6.3 | 7.9 | 10.0 | 5.4 | 11.0 |
| Cores of a compute machine: user, kernel, idle | 2.4, 2.3, 3.2 | | 2.5, 2.2, 3.3 | 2.8, 1.9, 3.2 | 3.5, 1.9, 2.5 | 3.0, 2.2, 2.8 | 2.8, 1.8, 3.3 |
| Of the leader's | 0.8, 1.4, 5.7 | 0.8, 1.3, 5.8 | 2.3, 1.7, 3.8 | 3.4, 1.7, 2.7 | 3.5, 1.8, 2.6 | 1.5, 1.6, 4.6 | |
| Of a page server's | 0.5, 0.6, 6.8 | 0.4, 0.7, 6.9 | 1.8, 1.3, 4.6 | 2.2, 1.7, 3.9 | 2.1, 1.9, 3.8 | 0.7, 1.6, 5.5 | 1.3, 1.4, 5.1 |
| µs a transaction: gateways, backends | 214, 116 | 223, 123 | 174, 90 | 119, 72 | 125, 112 | 360, 192 | |
| Leader, followers, page servers | 30, 44, 124 | 28, 49, 171 | 13, 17, 128 | 13, 12, 64 | 13, 12, 108 | 17, 23, 123 | |
| MB/s out of the leader; of each follower | 20; 15 | 21; 15 | 68; 53 | 99; 75 | 100; 73 | 43; 32 | |
| Greatest analytics lag, s | 2.9 | 3.4 | 3.9 | 3.5 | 3.3 | 2.8 | 4 for 8 minutes, then **113** |

No machine waited for its disk for more than 0.1 cores. 99% of the standard mix's commits were lock-free, and 50 to 64% prefetched a customer.

- **Start.** The history attached in 18 s, and all 12 page servers had their customers 81 s later.
- **Cold rows.** The returns mix ran at 0.96 of the standard one, with 1.03 GETs for each old refund and GETs of 34 ms. The earlier run's 141 ms did not recur. Page servers then had two background threads and now have four, so row blocks may not be the only cause.
- **The fold** located 149,000 to 179,000 rows a second, in folds of 1 s, on 2.5 cores of the transcoder's machine. The history's ids are consecutive, which is the locator's cheapest case.
- **Analysts** repeated **only reports 1 and 2**, without pauses, through one compute node. At the daily peak their medians were 0.2 and 0.1 s and the slowest 0.4 s, and in the burst 0.3 and 0.8 s. The first runs took 494 and 57 s, on one server.
  The p99 of the orders was no higher beside them.

## What binds, and why the slowest were slowest

- **Report 5's first run does not finish.** Its server counted 24 computed ranges in nine minutes on 8 busy cores, where its CPU time at 400 million orders predicted five minutes in all. Refunds are not sorted by order, so I infer that each range reads all
  of them, which is quadratic. It needs a shuffle. Report 3 was not started, since it would take 32 minutes on one server.
- **The store filled after eight minutes** of the long run: two of its three disks of 23 GB were full. Compaction wrote 113 MB/s for the folds' 25, on 7 of its 8 cores, and replaced files stay for `max_scan_seconds`. So the compactor is the next limit of
  a long burst, and the final run needs six store nodes. Orders continued at 270,000 to 310,000 a second without an error while nothing was folded, and `status` named the store's error.
- **Saturation.** Every role's machines have a third of their cores idle. The p90 is three times the median, while a commit takes 8 ms, so a part of the orders waits elsewhere, probably for a prefetch from a page server that is behind. That is not measured.
  With 20,000 connections the rate fell to 273,000 and the p99 rose to 785 ms. A follower's filter thread then took 0.9 cores, 6,000 attempts a second were discarded as cold waits, and 93 backends started each second. Try that filter first.
- **Single orders take 0.5 or 1.0 s without any fault**, at 100,000 a second too. The values suggest a timeout of 500 ms. The cause is unknown.
- **A killed leader** at 100,000 a second delayed the slowest sampled order by 320 ms. At 300,000 that second had 192,000 commits. Two seconds of the long run, at 456 and 462 s, fell to 97,000 and 178,000, just before the store filled; the cause is unknown.

A flash sale also ran, but its clients' and servers' intervals were not aligned (193,000 and 158,000 a second), so it is inconclusive.

## What the rehearsals found

The documented procedure did not work on separate machines: a store node refused to listen without TLS, and the proxy had none. The nodes now use TLS behind an endpoint on loopback.
