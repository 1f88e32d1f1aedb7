# Where the time goes on separate machines

## At b3081022

**Questions.** One machine saturates near 60,000 a second and has no network. Where does an order's time go at the daily peak? What binds on the way to
the burst? What do analysts, returns and transaction blocks do to it?

**Method.** A release build with TLS on virtual machines of 8 cores: 3 log nodes, 6 page servers, a transcoder, a compactor, a query server, a store with 30 ms of latency, 4 to 16
compute nodes and 2 to 6 clients. The history was 20 million evicted orders, with resident customers and products. **Each column is one run** of 15 to 30 s after a warm-up.
The network is tunnelled through the machines' cores, with a bare round trip of 4 ms, and processors differ by up to 2 times. The six invariants held at the end, on 39.8 million orders.

**Limits.** *Latency:* the bare chain of an order's four round trips, timed beside the load. Two round trips, the client's and a quorum's, would be the physical limit.
*Rate:* the compute machines' cores divided by 290 µs, or 560 for blocks, which is what stock PostgreSQL and its client need without durability.

| | Daily peak | With 50 analysts | Saturated | Saturated | Flash sale | Blocks | 10% old refunds |
|---|---|---|---|---|---|---|---|
| Compute machines, connections | 4, 5,000 | 4, 5,000 | 8, 5,000 | 16, 10,000 | 16, 5,000 | 16, 5,000 | 16, 10,000 |
| **Done, thousands a second** | 39.9 of 40 | 39.8 of 40 | 127 | **133** | 115 | 58 | 79 |
| Limit | 110 | 110 | 220 | 440 | 440 | 230 | 440 |
| **Hot p50, p90, p99 ms** | 17, 23, 34 | 19, 7,750, **8,530** | 36, 52, 83 | 62, 96, 346 | 39, 62, 110 | 70, 127, 404 | 35, 85, 210 |
| Bare chain's p50, p99 | 15, 42 | 15, 63 | 15, 46 | 16, 76 | 15, 50 | 18, 55 | 21, 59 |
| Refunds' p99 | 95 | 8,540 | 125 | 462 | | 482 | 3,290, and **202 errors** |
| Leader to a majority, mean ms; its sync | 4.5; 0.4 | 4.9; 0.5 | **16.9**; 0.6 | **25.5**; 0.7 | 14.0; 0.5 | 4.3; 0.4 | 7.2; 0.5 |
| Cores of a compute machine: user, kernel, idle | 2.8, 2.0, 3.0 | 3.5, 1.8, 2.4 | 3.0, 1.6, 3.3 | 2.0, 1.4, 4.2 | 2.2, 1.4, 4.1 | 2.8, 1.9, 2.8 | 2.5, 2.4, 2.6 |
| Of the leader's | 1.2, 1.7, 4.6 | 1.2, 1.6, 4.6 | 2.6, 1.5, 3.7 | 2.7, 1.7, 3.3 | 2.3, 1.4, 4.2 | 1.3, 1.9, 4.5 | 2.0, 2.0, 3.8 |
| Of a page server's | 0.6, 1.1, 6.1 | 0.6, 0.9, 6.4 | 1.3, 1.4, 4.9 | 1.4, 1.7, 4.3 | 1.4, 1.8, 4.4 | 1.2, 1.8, 4.5 | 2.2, 1.9, 3.1 |
| µs a transaction: gateways, backends | 218, 139 | 211, 220 | 144, 91 | 191, 131 | 251, 137 | 591, 412 | 312, 435 |
| Leader, followers, page servers | 43, 50, 141 | 43, 49, 135 | 23, 21, 87 | 23, 22, 92 | 22, 28, 100 | 30, 37, 167 | 30, 29, 226 |
| MB/s out of the leader; of the store | 15; 24 | 15; 45 | 40; 45 | 41; 51 | 52; 22 | 28; 14 | 30; 50 |

No machine waited for its disk for more than 0.1 cores. Kernel time is mostly the network's. The analytics lag was at most 4.1 s at the end of a run.

### Why the slowest were slowest

- **Daily peak: waiting for round trips.** The latency is the bare chain's, so only fewer round trips or hedging can lower it. 31% of the transactions prefetched a customer, and 56% at saturation.
- **Saturation: waiting for one task.** Twice the compute machines gave 5% more, and 10% in a second run (140,000, with a commit of 36 ms), with a third of every machine idle. Entries fell from 850 to 345 a second, and the link to a follower carried 12 MB/s
  while a second stream got 40 beside it. A profile of the log alone reproduces the limit: the leader's driver takes 7.6 µs for each commit.
- **Analysts: their work moved to the compute node.** Reports that the query server had not admitted in 10 s ran locally. Eleven were still running four minutes later, long after their clients
  had gone, and that node's orders queued for 8 s. The query server finished 2.2 reports a second.
- **Old refunds: cause unconfirmed.** GETs took 37 to 40 ms on two page servers and 124 to 478 on four, slowest where the host stole most. Refunds failed with "the object store is unavailable"
  although it was answering. Backends started 392 times a second, and took three times the CPU.
- **A killed leader** at 100,000 a second raised the p99 to 330 ms for two seconds, at the two clients that had no backlog from their logins. The slowest order without
  such a backlog took 0.9 s; the whole run's p99 was 3.8 s. No client failed.

Six more runs on 4 and 8 compute machines missed their rates or had p99s of seconds, and are inconclusive. Three ran beside those leftover reports. In the others, one of which repeated the
daily peak (p99 over 5 s), a client machine lost up to 1.7 cores to its host, and the bare chain's median rose to 27 ms.
Loading orders and lines through SQL on 20 connections ran at 364,000 orders a second, which is 37 hours for 48 billion.

## With commit blocks

**Questions.** One machine cannot offer 140,000 transactions a second through PostgreSQL. Do commit blocks lift that limit on the same layout, and what binds next?
Do 50 analysts still slow the orders? Does the built-in store work on several machines?

**Method.** A release build of cd235bc4 on 39 machines: the layout above with three store nodes and 8 clients. It took 103 core-hours. The history began with 20 million evicted orders and ended with 92 million,
on which the six invariants held. **Each column is one run**, of 15 to 25 s after a warm-up unless stated. Latencies come from a tenth of the transactions, or a fiftieth in the long run, so
the rows were not compared with the acknowledgements. These machines lost at most 0.5 cores to their hosts and had a round trip of 2 to 3 ms instead of 4. **So part of each gain is the machines'.** b3081022 did not run on them.

| | Daily peak | With 50 analysts | Burst | Burst for 300 s, leader killed | Saturated | Saturated | 10% old refunds |
|---|---|---|---|---|---|---|---|
| Compute machines, connections | 4, 5,000 | 4, 5,000 | 16, 10,000 | 16, 10,000 | 16, 10,000 | 16, 20,000 | 16, 10,000 |
| **Done, thousands a second** | 40.2 of 40 | 39.9 of 40 | 199.7 of 200 | 199.6 of 200 | **227** | **259** | 145 |
| Limit | 110 | 110 | 440 | 440 | 440 | 440 | 440 |
| **Hot p50, p90, p99 ms** | 10, 12, 22 | 9, 12, **23** | 15, 22, 48 | 14, 19, 53 | 42, 57, 91 | 52, 118, 522 | 17, 25, 46 |
| Slowest | 67 | 98 | 152 | 785 | 268 | 1,993 | 3,758 |
| Bare chain's p50, p99 | 9, 22 | 9, 18 | 11, 48 | 10, 35, in the first 18 s | 12, 53 | 15, 50 | 11, 53 |
| Refunds' p99 | 54 | 32 | 68 | 90 | 133 | 594 | **4,455** |
| Leader to a majority, mean ms; its sync | 3.6; 0.3 | 2.8; 0.3 | 6.8; 0.4 | 6.4; 0.2 | **20.5**; 0.6 | **17.2**; 0.6 | 6.5; 0.4 |
| Cores of a compute machine: user, kernel, idle | 2.3, 2.3, 3.5 | 2.2, 2.5, 3.3 | 2.6, 2.0, 3.3 | 2.5, 2.0, 3.5 | 2.2, 1.4, 4.3 | 2.8, 2.0, 3.1 | 2.5, 2.1, 3.3 |
| Of the leader's | 1.2, 1.6, 4.9 | 0.8, 1.3, 5.8 | 2.2, 1.5, 4.0 | | 4.0, 1.8, **2.0** | 4.0, 1.7, **2.2** | 2.3, 1.8, 3.7 |
| Of a page server's | 0.6, 0.9, 6.5 | 0.4, 0.8, 6.9 | 1.3, 1.7, 5.0 | 1.4, 1.8, 4.8 | 1.7, 1.8, 4.3 | 1.9, 1.8, 4.1 | 2.2, 1.7, 3.9 |
| µs a transaction: gateways, backends | 208, 99 | 208, 105 | 177, 100 | 176, 79 | 126, 76 | 124, 101 | 202, 164 |
| Leader, followers, page servers | 42, 41, 139 | 28, 41, 91 | 13, 19, 58 | | 19, 16, 64 | 17, 20, 61 | 18, 20, 121 |
| MB/s out of the leader | 20 | 21 | 67 | | 74 | 85 | 52 |
| Analytics lag at the end, s | 3.3 | 3.2 | 2.6 | At most 3.6 in 33 samples | 3.2 | 2.5 | 7.7 |

No client got an error. No machine waited for its disk for more than 0.1 cores.

### Why the slowest were slowest

- **Daily peak and burst: waiting for round trips.** The p99 is the bare chain's. 61 to 63% of the transactions prefetched a customer.
- **Saturation: waiting for the leader's machine.** A commit takes 17 to 20 ms there instead of 7, with three quarters of its cores busy while compute machines are 39 to 54% idle. No thread exceeds 0.7 cores. The leader's
  process takes 17 to 19 µs a commit, against 13 in the burst, and that machine was not profiled. The candidates are its three connection threads, the column compression of 4 to 6 µs, and its links: it sends about 25 MB/s to each follower, through tunnels
  that carried 40 to 60 in the earlier runs. Try `log_threads` first.
- **20,000 connections: backends start** 173 times a second, and the p99 is 522 ms. The cause of those starts is unknown.
- **Analysts: they now wait, and orders do not.** The query server had 7.8 of 8 cores busy, and finished 1.8 statements a second at a mean of 16 s. Over this run and an earlier one, seven reports were refused after waiting for 60 s.
  The p99 of the compute node that the analysts used rose from 20 to 26 ms, while those of the three others changed by -8 to +5 ms. That is within the noise of single runs, so a rise of at most 10% is not established.
  The earlier run lost that node's samples to a fault of the script.
- **Old refunds: waiting for cold reads**, which took 276 ms on average, with GETs of 141 ms, while the store's machines were 94% idle. They no longer fail. A fold took 3.2 s instead of 1.1.
  The cause is not established. The page servers missed 199,000 column pages a second, so a cold row in one GET is the next step.
- **A killed leader** at 200,000 a second raised the p99 to between 280 and 480 ms for three seconds. At 100,000 a second from 5,000 connections, the slowest sampled order took 340 ms.
