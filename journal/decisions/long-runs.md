# The long runs

**Questions for separate machines.** The runs on [nine servers](nine-servers.md) lasted five minutes at most. Does 40,000 a second hold there for 30 minutes, in which the
tables grow tenfold, the page servers evict by budget and compaction rewrites large files? What do 50 analysts cost the transactions? One machine cannot run that rate
beside 50 analysts. The smallest cluster is the nine servers, an object store, four client machines and four for analysts.

Does a step to 200,000 a second hold on 28 servers, how does the rate grow with the compute machines, and does the cluster recover by itself after the transcoder was held back?
The run on 22 servers ended in a [convoy](increment-convoy.md).

## Thirty minutes on nine servers

A release build of 39505730, laid out as before, with 4,992 connections, 13.5 million evicted orders and 50 analysts on four machines, each with a query server. Each client
machine offered 10,000 a second to one compute node. One run: 71.7 million transactions at 39,822 a second. Afterwards the invariants held, and PostgreSQL, the query server
and DuckDB each counted 63,709,720 orders and 4,425,402 refunds, which is exactly the acknowledged ones. No client failed.

| Seconds 60 to 1,260 | Time lost to its host, by two minutes | Hot p50, p99 ms | Refunds' p99 ms |
|---|---|---|---|
| Compute node 2 | 0 to 13% | 20, 62 | 106 |
| Compute node 0 | 3 to 19% | 24, 250 | 274 |
| Compute node 1 | 3 to 47% | 39, 41,615 | 41,615 |
| Compute node 3 | 21 to 62% | 53,369, 161,049 | 161,049 |
| All | | 30, 159,455 | 159,455 |
| The bare chain, through any compute machine | | 21 to 23, 134 to 141 | |

A compute node took 3.3 of its 8 cores, and the tunnels about one more. A machine that kept only three therefore fell behind, and its clients' backlog, which `pgbench` counts as latency,
lasted until second 810. Nothing moves a connection from a slow compute node to another: that is left to a load balancer, and this run had none. In the last ten minutes, which include
the faults, the p50 and p99 of all clients were 25 and 193 ms.

| Fault | Slowest hot transaction, s | Lowest rate in a second |
|---|---|---|
| The leader is killed | 0.5 | 39,000 |
| A page server is killed | 0.8 | 39,000 |
| A follower and its page server send 100 ms late | 0.8 | 37,000 |
| The leader, a page server and the standby tiering machine fall silent and lose power | 2.8 | 10,000, for two seconds |

The lag's p99 was 3.9 s. 16 of 5,855 queries failed, all because the analysts' spill files had filled their own machines' disks. The compute machines' memory stayed at 1.6 to 2.5 GiB,
the storage machines' levelled off at 5 GiB after 15 minutes, and their disks at 2.2 GiB.

## What the analysts cost

Before that run, closed loops of 45 s alternated without and with the 50 analysts: 70,174 against 44,154 a second, and 62,398 against 57,838. A first pair started late and does not count.
The median latency did not change, but the p99 rose from about 180 ms to 670 and 369. Each storage machine sent 121 to 178 MB/s instead of 54 to 99.

Every scan of a table fetched all rows above the watermark from the page servers, three seconds of orders, about ten times a second. The query server now keeps them by interval
of the log, and a statement fetches only the rest. Projecting the columns on the page servers would also cut the bytes, but costs them CPU time for every statement, and was not built.
The analysts' machines may also share hosts with the servers, which these runs cannot separate.

With that cache, f83395cd ran the same comparison on four compute nodes of the cluster below, in closed loops of 30 s. Its three log nodes and seven page servers had their own machines,
so the two comparisons differ in more than the cache.

| Per second | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| Without analysts | 78,972 | 80,884 | 87,015 |
| With 50 | 78,811 | 82,289 | 80,124 |
| Lost | 0.2% | -1.7% | 7.9% |

The analysts added 18 to 25 MB/s to each page server, 130 to 170 in all, against 200 to 260 before. But their tables were larger, and they ran fewer statements a second. The cache's own gain is
therefore shown only by its test: a second statement fetches under 1% of the first one's bytes.

## The burst on 28 servers

A release build of f83395cd, which had [repeated increments](increment-convoy.md). Three log nodes, seven page servers, sixteen compute nodes and two machines for tiering, beside an object store,
eight client machines and four for 50 analysts. Closed loops, because 200,000 a second was out of reach, and an open loop would have measured only its backlog.

| Compute nodes, with 800 connections each | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Per second, seconds 12 to 29 | 2,660 | 18,341 | 56,064 | 60,101 | 91,677 |
| Hot p50 ms | 140 | 47 | 41 | 84 | 126 |
| The bare chain's p50 ms | 76 | 46 | 28 | 41 | 33 |

The first two ran on cold caches just after the load, and show nothing about scaling. Sixteen nodes reached 41% of four times the rate of four. The leader's machine lost 28 to 38% of its time,
and its commits took a median of 41 ms, while the compute machines were mostly idle.

The long run had 12,800 connections for 12 minutes, and 134,772 transactions a second after its first 20 s. Afterwards the three engines counted 86,539,357 orders and 6,057,853 refunds, exactly the acknowledged ones.

| Seconds | What happens | Per second | Hot p50, p99 ms | Slowest, s |
|---|---|---|---|---|
| 30 to 120 | No fault. The bare chain takes 20 to 25 and 54 to 62 ms | 143,468 | 68, 497 | 10.0 |
| 134 | The leader is killed | 75,000 to 94,000 for a minute | 50 to 138, up to 1,741 | 14.5 |
| 211 | A page server is killed | 42,000 in the worst second | | 5.0 |
| 270 | A page server sends 100 ms late | 137,000 in the worst second | | 2.6 |
| 330 | A log node, two page servers and a tiering machine fall silent and lose power | None for a second, then 68,000 to 84,000 for a minute | | 5.5 |
| 424 to 635 | Both transcoders are paused | 150,412 from second 420 to 720 | 80, 197 | 30.0 |

The best 20 s had 163,000 a second. The lag reached 210 s, the log nodes slowed the writes at half of their 4 GiB, and no data directory passed 2.8 GiB. The transcoder caught up by itself,
within 300 s and partly after the load's end. The catalog refused 33 queries as stale, three exceeded the query server's memory, and six filled the analysts' disks, of 1,199. The rate had begun to fall before the
leader was killed; that, and the transactions of 30 s, were not traced. One page server's machine was lost three minutes after the load, for an unknown reason; its peers used under 8 of 32 GiB.

**The limit is the leader.** At 100,000 a second its commits took a median of 41 ms, of which the sync took 3, while its process used two cores. Its machine sent 117 MB/s, of which replication is 17.
The first guess was that the rest went to the 16 compute nodes, but their changes take about 6 bytes a row. It is more likely the feeds of the page servers and the transcoder; the bytes were not
measured by recipient. Keeping all feeds off the leader was not tried.

All rates of bytes on this page sum a machine's interfaces, so they can count tunnelled traffic twice.

## The soak

`cargo xtask bench-soak` on a release build of 39505730, with disk budgets of 768 MiB: an hour at an offered 20,000 a second, on a machine whose load average was 120 to 365 from other work. It committed 72 million
transactions, and the rows were exact. It fell behind for 40 minutes and then caught up, so **it does not show a flat latency**.

| Medians by quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Per second | 18,308 | 17,033 | 24,675 | 20,004 |
| Hot p99 ms, with the backlog | 75,602 | 208,600 | 289,681 | 30 |
| Memory of two compute nodes, MiB | 1,203 | 2,374 | 2,636 | 2,165 |
| Of three log nodes | 512 | 522 | 602 | 555 |
| Of three page servers | 2,622 | 2,762 | 2,883 | 2,913 |
| Of the transcoder | 134 | 145 | 169 | 145 |
| Of the compactor | 336 | 343 | 385 | 373 |
| The log nodes' disks, MiB | 448 | 464 | 480 | 480 |
| The page servers' files | 267 | 303 | 324 | 332 |
| Stored objects | 2,410 | 2,433 | 2,527 | 2,427 |

The page servers' disks seemed to grow to 16 GB. That was the benchmark's mistake: it summed the lengths of sparse files, and now sums their blocks. One server had 476 MiB at the end.
