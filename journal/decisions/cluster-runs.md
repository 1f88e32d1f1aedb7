# Toward 200,000 a second on separate machines

Up to 64 virtual machines of 8 cores, over TLS, with 30 ms of object-store latency. Their network is tunnelled through the
machines' own cores. Its round trip was 1.3 to 3 ms idle and up to 7 ms at a busy machine, against the 0.92 ms that the targets
assume, and some machines lost 10 to 40% of their time to their host. Each figure is one run of 15 to 50 s, so the steps below
are observations, not measured gains.

| Step | Compute nodes, connections | Per second | p50, p99 ms |
|---|---|---|---|
| Before [validation at the leader](column-validation.md) ([first runs](first-cluster-runs.md)) | 12, 5,040 | 42,921 | 60-148, 297-554 |
| With it, development build, the leader on a machine that lost 40% | 8, 1,600 | 25,514 | 46, 299 |
| The leader moved to another machine, 24,000 offered | 8, 1,600 | 24,059 | 13, 30 |
| Release build, 200,000 offered, with a 2.15 s pause | 36, 7,200 | 42,000 | over 10 s |
| Closed loop | 36, 2,880 | 75,000-83,000 | 29-33, 76-119 |
| Automatic ANALYZE off | 36, 5,040 | 61,000-106,000 | 39-43, 168-450 |
| Fewer compute nodes | 20, 4,000 | 98,000-107,000 | 32-34, 112-152 |
| Key hashes fixed, one log thread, requests batched for 2 ms | 28, 5,040 | 64,000-104,000 | 39-49, 170-437 |
| Three log threads, the default batching | 24, 5,040 | 95,000-127,000 | 31-36, 128-327 |
| [Fewer packets at the leader](leader-packets.md), [batch scheduling](scheduling.md), eight page servers; development build | 24, 5,040 | 128,000-162,000 | 28-31, 75-218 |
| The same with fewer connections | 24, 2,040 | 95,000-107,000 | 17-18, 42-82 |
| The same with more, which piled up on the busiest customer | 24, 8,400 | 156,000, then 44,000 | 26-43, up to 17 s |
| [Groups of waiters](hot-row-hand-over.md#groups); release build, on machines that lost up to 27% | 24, 5,040 | 112,000-146,000 | 31-36, 77-226 |

## What was learned

- **Automatic ANALYZE stalled the cluster.** Every node analyzed the same table, and each commit advanced the schema position,
  which fails every speculation in flight and makes every backend wait for its node's catalog. That fits the 2.15 s pause,
  although it was not traced. Statistics no longer advance that position, and one node analyzes for all.
- **The first guess for the collapse was a broken hand-over.** The flash sale disproved it: the hot row was passed on every
  2.8 ms, which is one round trip.
- **Packets bind before CPU does.** At 120,000 a second the leader's machine was half idle and the page servers' 70%, but the one
  thread that relays a machine's traffic was 83% and 74% busy, and the leader's round trip had doubled. The leader sent 119,000
  TCP segments a second: the log twice, a receipt for each compute node and entry, and every change to every row cache. More
  compute nodes therefore made it slower.
- **Batching requests for 2 ms did not help.** It leaves the replies as they are. With one log thread that thread was saturated.
- **The busiest customer binds next.** With 3 million orders it is in 0.094% of transactions, and is passed on once per round
  trip. At the 4 to 7 ms of a loaded network that allows 150,000 to 270,000 a second (computed), with long queues well before.

## Latency

A function call needs the client's round trip, the lock's and the commit's two, and one more if the customer is not cached. Batching
and the entry gap add about 1.5 ms. At a 2 ms round trip that is 10 to 12 ms, and 13 were measured. The round trip's own p99 was
4 to 6 ms, so a p99 of 20 ms is out of reach on this network without removing the lock's round trip.

## The 30-minute runs

The first had a p99 of 226 ms although the median second's was 42 ms, because of spikes about every 65 s. There were two suspects,
and both were changed before the second run, whose p99 was 75 ms with no such period.

- **A page server's flush.** Its memory table fills in about that time. The replacement allocated 128 MiB of hash slots on the request
  thread. The index now grows in 256 partitions. The stall was inferred from the period and the code, not traced.
- **ANALYZE.** A manual one at 40,000 a second raised the p99 from 30 ms to between 59 and 136 for ten seconds, as each node's backends
  planned again. Autovacuum now analyzes a table at most once in ten minutes, unless it doubles.

The second run's latency rose in its second half, from a median of 13 ms to 20, and its p99 was above a second for about 40 s. Neither is
explained. Its query-server analyst got a timeout from the object store and stopped. The guess is that the development build's
unoptimized operators kept the runtime from polling a response for 4 s; the release build did not do that beside 50 analysts.

## Analysts reached the writers through the object store

With 50 analysts the one machine of the object store was saturated. The rate held at 100,000 for 30 s, then fell to 15,000, and
refunds failed. A page server switched to each new manifest first and fetched its key filters second, so after every compaction the
insert checks waited for the store. It now switches second. The repeat lost 7% and failed nothing, although it was also a release
build, whose store was 84% busy instead of 98%.

A step to 40,000 a second on a wholly evicted cluster, with no resident table declared, also saturated the store. Loading the customers
took 15 s among the point reads of that table, and some transactions failed with 58030. The later runs declare `resident_tables`.

## The ten-minute burst collapsed

Every earlier run above 100,000 a second had lasted at most 150 s. With 200,000 offered on 7,680 connections, the release build held 132,000
for 165 s. It then fell, 45 s before the planned kill of the leader, and averaged 32,000 for the remaining seven minutes.

What is known: commits were delayed or failed because an owner "replays the log more slowly than it is written"; the leaders reassigned
shards about 50 times; statements found no page server for 30 s; no page server logged a warning, evicted a layer or had more than seven layers
afterwards; and the cluster was healthy once the load had ended. No probe ran during the collapse.

The first suspect is a loop in which a lagging owner loses its shards, its replica takes twice the requests and lags too, and every move
aborts the locks in flight. The second is `Feed::stream_batches`: for a lagging reader it filters up to 8 MiB of output without yielding, on one
of four threads that a follower's four page servers and the transcoder share, so one lag may cause the next. Both come from reading. What started it
is unknown; a page server's first merge of six layers falls at about that time. Reproduce it with an overload of several minutes before changing anything.

## Not tried

1. Let a compute node keep the locks of the rows that it wrote last, and of the key ranges that its sequences gave it. That removes a
   round trip, and most of the page servers' packets.
2. Send an update such as `n = n + $1` to the row's owner, so that a hot row costs no round trip per transaction.

## Analysts and refunds at 37e69a6

16 compute machines and 2,080 connections in a closed loop. 50 analysts on 8 machines of their own ran reports and invariants for 45 s,
half of them in DuckDB and half on the query server. All 186 queries were served, in a median of 15 s.

| | Before | With the analysts | After |
|---|---|---|---|
| Transactions per second | 89,803 | 83,324, or 7% fewer; the target is 10% | 88,756 |
| Hot p99 | 52 ms | 73 ms | 57 ms |

The returns mix ran at 10,032 a second for 8 s, with a hot p99 of 52 ms and a p99 of 128 ms for old refunds. Their median of 19 ms
shows that most found their pages cached, so this is not a test of cold reads; [sizing](../../docs/operations/sizing.md) has one.

## Compute machines at 37e69a6

Closed loop, 120 connections each, the mean of seven seconds:

| Machines | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Transactions per second | 7,623 | 14,101 | 25,752 | 49,445 | 77,451 |
| Share of linear; the target is 80% | 100% | 92% | 84% | 81% | 64% |

## With the backend pool

The collapse was a [lock convoy](lock-convoy.md). The runs above and their figures are those of 37e69a6, which held 40,000 a second on 25
servers at a p99 of 75 ms and 668 µs of compute time.

- **The burst**, one run at 34fee0b on 31 servers, held 181,724 a second until its leader was killed, and 126,470 afterwards. The new leader's
  machine lost much time to its host, which is the suspect and was not confirmed. In a closed loop, 5,040 connections ran at 148,000 a second
  with idle cores everywhere: at a round trip of 3 to 6 ms, 200,000 a second needs more connections or fewer round trips. Followers that
  acknowledge to the gateway, which would save half of one, are not built.
- **The query server timed out on the object store** in two of four runs. It did not resume a stalled body, and its queries could starve its I/O.
  No query failed in the runs after that fix.
- **A false recovery problem.** In all three overload runs, the p99 of a light load was 100 ms from 8 to 23 s after the overload. The guesses were
  the expiry of key reservations and ANALYZE. In a fourth run, half of that load came from another machine. Its p99 was normal after 3 s, while
  the machines that had generated the overload showed the same rise. They had just processed their logs of 15 million transactions.
- **A failover costs more than its pause.** A killed leader pauses commits for 0.15 s, but at 80% of the peak the latency reaches 2 s, and is normal
  after 10 s. Not traced. The new leader has no recent changes to validate cached reads against, which is the first thing to check.
- **The daily peak's p99 is that of its worst minutes.** In two runs most five-minute periods have 46 to 69 ms. The others have episodes of up to 3.5 s,
  and one run fell to 28,000 a second in its last 10 s. In the third, a page server's machine lost 48% of its time to its host when it was sampled,
  and no period was under 245 ms. No episode was traced. Locks move for lack of progress, not for slowness, so a slow owner keeps them.

The bound for the daily peak: a new order takes four round trips, a sync and about 1.5 ms of batching. At this network's 2.3 to 4 ms that is 11 to 18 ms,
and the medians were 17, 18 and 25. The round trip's own p99 was 6 to 10 ms, and a cluster with 1,500 transactions a second had a p99 of 17 to 31 ms.

## The burst on 22 servers

3caf2cde on 22 servers, the function form in a closed loop for 120 s. **It did not reach 200,000 a second.**

| Connections | Per second | Hot p50, p99 ms | Bare chain's p50, p99 ms |
|---|---|---|---|
| 5,760 | 90,236 | 58, 155 | 34, 100 |
| 9,984 | 87,744, and 130,006 in the best 10 s | 39, 173 | 33, 107 |

In the second run, the increments of the five busiest customers queued for up to 93 s. That build expired their [waits](../../docs/guide/transactions.md#increments) after 0.1 s.
