# Latency between machines

The figures are from commit 6f70970, from which the changes to followers and prefetch hints were ported.

**Problem.** At 40,000 transactions a second on 11 servers, the hot p99 was 76, 395 and 2,041 ms against a target of 20, mostly from episodes that
had not been traced. A change of the log leader paused commits for 0.2 s, yet latency reached 2 to 3 s.

**Method.** A release build with temporary counters of the time in each phase of a batch. Each machine recorded its metrics, its stolen time and its
round trip once a second. The machines are those of the daily peak in that commit's `docs/performance.md`.

## Where the time goes

Means over two minutes, in ms for each transaction. The three compute nodes had the same load.

| Time that the machine lost to its host | Its round trip | Prefetch | Wait for a backend | Execution | Locks | Commit |
|---|---|---|---|---|---|---|
| 1% | 2.0 | 0.6 | 0.6 | 0.3 | 3.3 | 7.9 |
| 9% | 3.3 | 1.0 | 1.1 | 0.4 | 4.9 | 10.1 |
| 16% | 4.5 | 1.1 | 1.5 | 0.5 | 5.8 | 11.6 |

The leader's share of a commit was 4.3 ms: the gap between entries, a round trip and a sync of 0.5 ms. With the client's own round trip, each row is
four round trips and 5 to 7 ms of batching and wake-ups. So a median of 20 ms needs a round trip under 3.5 ms. The round trip's p99 is two to three times
its median, so a p99 of 20 ms needs a median near 1 ms. This network has no round trip under 2 ms.

## The episodes

| Cause | Evidence | Change |
|---|---|---|
| A new leader emptied every row cache | It knew no earlier change, so it also failed every speculation in flight. Backends then fetched rows one by one, and the pools grew by half | Followers record the changed keys. They lack the column masks, so each counts as a change of the whole row |
| Prefetch hints lapsed | A profile was emptied every 4,096 calls, three times a second. Batches that arrived before the next completion had no hints and blocked backends, whose queue delayed that completion. In one episode the wait for a backend rose from 1 to 70 ms within 2 s, requests of backends rose fifteenfold, and the p99 was 1 s for 20 s | Hints stay. One call in 256 goes without, and a hint that no call needed for 32,768 calls expires |
| Too few connections for a slow machine | With 1,500 connections, every period with a p99 above 150 ms and no failover had a compute machine that lost over 25% to its host. Its 500 connections allow a mean latency of 37 ms, beyond which `pgbench` falls behind its schedule | None in the product. The runs now use the 5,000 connections of the design |

Four kills of the leader in one run, the first two with the old behaviour:

| | Pause, s | Slowest transaction, s | Seconds with a p99 above 1 s | Requests of backends for each transaction, over 10 s |
|---|---|---|---|---|
| Caches emptied | 0.13, 0.37 | 2.9, 1.7 | 30, 40 | 0.21, 0.20 |
| Caches kept | 0.19, 0.15 | 0.55, 0.53 | 0, 0 | 0.02, 0.02 |

With both changes and 5,000 connections, 30 minutes had a p99 of 58 ms, and no minute's was above 86 ms after the first. The two changes were not
timed apart in that run. The three runs before them, with 1,500 connections and page-server budgets of 2 GiB:

| Hot p50, ms | Hot p99, ms | Lag p99, s, with a fold every 3 s | Analysts' queries, none failed |
|---|---|---|---|
| 17, 18, 25 | 76, 395, 2,041 | 5.5, 4.6, 5.1 | 591, 747, 606 |

A fold every 2 s was expected to put the lag under 5 s. Its median fell to 1.9 s, but its p99 stayed at 5.3. Without analysts a fold takes 0.55 s. With them, the
round trip from the transcoder's machine, which also ran the query server, to the object store averaged 125 ms and lost packets.

## The burst

On 32 servers, 5,000 connections in a closed loop gave 157,000 a second, and 10,000 gave 150,000 to 165,000. The extra time was all in the leader's
commit, which went from 12 to 25 ms while its sync took 0.7 ms and its machine was half idle. Each replication socket had 500 to 900 kB queued.

| Guess | Trial | Outcome |
|---|---|---|
| BBR's window, which it derives from a minimal round trip of 0.9 ms while the real one is 10 | CUBIC on every machine | 150,000 to 156,000. The queue moved into the tunnel's own connection, which was limited by its receive window for 44% of the time |
| The leader's packets to 16 compute nodes | 11 compute nodes | 144,000 to 152,000 |
| A slow machine | Another leader | 132,000 there. In the three long runs, a change of leader gained 7 to 28% |

So one pair of machines carries about 23 MB/s under this load, which is 146,000 commits of 157 bytes. 200,000 needs 31 MB/s, or 115 bytes. Grouping an
entry's values by column might reach 120, estimated from the Parquet files, at the cost of a new stored format and of transposing in every reader.
A ring in which each follower forwards half of the entries halves each link's bytes and adds half a round trip. Neither was built, because the
limit is the tunnel's.

In the minute before each step, 1,000 connections held 40,000 a second at a p99 of 0.9 to 4.4 s. They allow a mean latency of 25 ms, and the caches were empty at the start.

The build of these runs could leave an idle gateway spinning, and each compute machine also had two idle clusters. Those machines were half idle on average.

Three things went wrong beside the measurement:

- **The object store's disk filled** in two runs. Analysts' leases of ten minutes retained every compaction's inputs, 38 MB/s, on a disk of 23 GB. The third run's
  leases lasted 150 s.
- **That ended the store and its supervisor.** Their messages went to the same disk, and the logger reports a failed write with a macro that panics. Fixed.
- **The query server's second attempt is very slow.** With 69 million orders and a budget of 12 GiB, two statements ran out of memory and then ran on two threads
  for over ten minutes, until they were ended. With 22 GiB the whole check took five minutes. That attempt sorts both sides of every join, also of one with a small
  table, which is the first thing to change. Not fixed.

## Not built

| Option | Gain, computed | Why not |
|---|---|---|
| Followers acknowledge to the gateway | Half a round trip, 8% | A commit would be acknowledged before the leader knows of it, so each read position would have to cover the leader's last entry and wait for that. It moves the half round trip from writes to reads, and gives each follower the leader's packet rate |
| The lock owner forwards the commit to the leader | Half a round trip | It applies only to commits whose locks are on one server and free. Idempotent resending would have a second path |
| A node keeps its right to increment a table's rows | A round trip for 40% of transactions | The p99 is that of the others. Each plain update of the table would first revoke every node's right |
