# The daily peak on nine servers

**Question.** Does one cluster of nine 8-core servers hold 40,000 transactions a second from 5,000 connections, and how far is its p99 from that of a bare
chain of the same round trips? What do clients see when the leader, a page server or a zone fails at that rate, and how many transactions of the interactive
form do the same servers carry?

One machine cannot answer this. It runs 66,000 a second in a closed loop, but without a network's packet limits, the batching and compression that only
remote connections use, or a machine that loses power. The last runs on separate machines precede the event loops, detached blocks, the health model and lock recovery.

The smallest cluster is the nine servers, an object store, two client machines and one for analysts.

## Method

A release build of f658e4c2 with TLS, and 4 million evicted orders behind 30 ms. Three machines had a log node and a page server, four a compute node, and two the
transcoders, compactors and metadata services. Four client machines had 4,992 connections. The network is tunnelled through the machines' cores, and
each machine lost 0 to 59% of its time to its host, which changed within a minute. `bench/round_trips.py` timed the four round trips of an order beside each load.
Each row is one run. After each, the invariants held and the tables had exactly the acknowledged rows.

| Load | Per second | Hot p50, p99 ms | The bare chain's p50, p99 ms |
|---|---|---|---|
| Function form, 40,000 offered, 105 s | 39,976 | 21, 1,560 | 16, 48 to 53 |
| Function form, closed loop, 25 s | 66,307 | 60, 407 | 31, 71 |
| Interactive form, closed loop, 25 s | 24,763 | 177, 817 | 36, 77 |
| Interactive form, 10,000 offered, 35 s, with the end of the logins | 10,194 | 68, 1,101 | 19, 65 |
| Function form, 40,000 offered, 290 s, with 50 analysts and the faults below | 40,003 | 22, 560 | 20, 121 |

In the first run's first minute, most periods of 3 s had a p99 of 29 to 55 ms, which is the chain's. The rest of its p99 is the episode below.
An interactive transaction took 642 µs of compute time against a function call's 154, so 40,000 a second need at least seven such compute machines (computed).

| Fault at 40,000 a second | Slowest hot transaction, s | Seconds until the p99 was under 150 ms |
|---|---|---|
| The leader is killed | 1.6, while a compute machine lost half of its time | 16 |
| A page server is killed | 0.8 | 6 |
| A follower and its page server send 100 ms late | 0.8 | 4 |
| The leader, a page server, the transcoder and the metadata service lose power | 1.0 | 4 |

No client failed; `pgbench` would have retried 40001 up to nine times. 209 of the analysts' 992 queries failed, all of them DuckDB's, which was given only the catalog address of the
machine without power. The lag's p99 was 4.7 s. The analysts shared two machines, and their median query took 15 s.

## Admission turned a slow leader into a backlog

For 25 s the leader's machine lost 40% of its time. Commits took over 30 ms, which admission took for overload, and the compute nodes' limits fell from about 600
to between 161 and 339. They then admitted 37,000 a second, and the backlog took the p99 to 2.6 s. In the closed loop, with the same leader losing as much, the cluster carried
over 55,000. The cause was confirmed by delaying what all three storage machines send, for 10 s at 40,000 a second:

| Delay | Before: lowest rate over 5 s; highest p99 | After |
|---|---|---|
| 10 to 14 ms, three times | 8,116, 7,018 and 7,535; 7.9, 12.9 and 10.3 s | 39,644, 39,512 and 41,452; 161 ms, 143 ms and 5.6 s |
| 30 ms | 3,483; 12.0 s | 26,067; 3.6 s. 4,992 connections allow no more than about 35,000 |

The third delay's 5.6 s is the rest of a backlog that began 10 s before it, and was not traced. The old build ran first; the runs did not alternate.

Two changes were made. The allowance of 75 instead of 25 ms accounts for the first row, in which the limit never fell. The second row's commits exceed that too, so it shows the other
change: a node whose commits are slow at the lowest limit takes their latency as its baseline, instead of waiting one to two minutes for the old one to expire.

The cost is in overload, where locks are held for longer, which started [a convoy](increment-convoy.md). 7,488 connections in a closed loop ran at 54,000 to 106,000 a second, but some transactions queued for up to 29 s, and that queue drained at
115 a second after the load had ended. That run's row counts were 341 orders short, because they were taken before it had drained. A second count was exact in all three engines.

| Not built | Why |
|---|---|
| Keep a lower limit only if the node's rate does not fall | Nodes share the log, so each would gain by raising its own limit, and none would have one |
| Replace a leader that is three times slower than its followers, instead of eight times | The lost time moved between machines within a minute, and was mostly highest on the busiest |
