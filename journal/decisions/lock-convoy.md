# The lock convoy

**Problem.** With far more clients than rows, the rate fell to a tenth within a minute. Listing wait edges cost waiters x chain²,
every compute node asked for them each 100 ms, and each release scanned the row's whole queue. All of it ran under the mutex that
replay needs. The log then delayed the commits that would have released locks, and moved the queue to the next server.

## Changes

They were not timed one by one.

| Change | Why this form |
|---|---|
| Waiters are queued by class, and a release examines each class's head | Waiters of one class have the same blockers, except the requests of the head's blocker, which are looked up directly. An early exit from one scan fails as soon as a shared waiter exists. |
| Holders are indexed by state and mode | A hot parent row has thousands of foreign-key or increment holders. |
| Edges pass through a vertex for the row | Their number is waiters plus holders. A holder that upgrades would reach itself through it, so such holders are linked in a star. |
| Edges are collected 128 waiters at a time, on a background thread | The detector already needs an edge in two collections, so no collection has to be atomic. |
| A lagging owner defers lock requests | Commits release locks and must pass. Deferring only first requests would need the client to say that it holds nothing elsewhere. |
| Locks move after 2 s without progress, or at a lag of 30 s | Lag from load follows the locks. The second rule is for a server that crawls. |
| Replay has its own thread and connection | No load of requests can starve it. A release that ends a wait costs one more wake-up. |

A test counts the holders and waiters that nine operations examine. The counts are equal for 20 and 1,500 waiters, and at most 32.
Three rare operations still scan all locks: a table lock's first poll, a change of epochs, and the search for idle shards in a planned move.

## Measurements

`cargo xtask bench --overload --duration 30 --warmup 1 --computes 1`, development build, on 8 cores of a shared 32-core machine.
No run moved a shard, and the first three, whose failures were recorded, failed no transaction.

| Load average | Thousands a second, for each sixth of the run |
|---|---|
| about 135 | 15, 20, 20, 19, 18, 19 |
| about 135 | 19, 24, 22, 18, 26, 20 |
| about 135 | 18, 19, 17, 18, 10, 12 |
| about 45; 36 s | 69, 78, 67, 79, 67, 69 |

We attribute the third run's drop to other work on its cores, but did not confirm that. With increments instead of exclusive locks,
two runs at the higher load held 41,000 to 59,000, since nobody queues.

## False deadlocks

A deposed owner keeps its queues until it replays the change, and its edges could close a cycle with the new owner's. An epoch on
each edge does not fit a table lock, which spans shards. Each server's graph names all its epochs instead, and the detector fetches the
layout only when it has a cycle to confirm.

## 5,000 clients on one row

The queue in the gateway passed its test with 500 clients, and held on two of three clusters with 5,000. On the third, and on one with
transaction blocks, an unrelated load's p99 rose from 30 ms to between 6 and 12 s. There were four causes.

| Cause | Fix |
|---|---|
| A speculation counted as repeatable only if it accepted a hand-over, and only once. After a backoff or a failed attempt it waited with its backend, which broke more hand-overs. This was found by reading, from 120,000 refusals in one node's log. | Any speculation can be queued, and each later attempt waits in the gateway again. |
| A refused block keeps its backend until its ROLLBACK, and clients retried at once. | A retry waits 1 to 4 s without a backend. |
| 500 waiters took the pool's backends faster than it started new ones. With only the first two fixes the p99 was still 2.3 s after 5 s. | Fewer may wait on a node with more clients than backends. A lower limit for all would fail TPC-B at scale 1, where PostgreSQL fails nothing. |
| `pgbench -M prepared` prepares synchronously, so its threads waited for backends that their own open blocks held. | None; it is documented. The benchmark uses the extended protocol. |

The first second is still slow, because each session's first BEGIN takes a backend.

## A dip that was the host

`cargo xtask bench --overload --duration 60`, release builds. No run moved a shard. On a 32-core virtual machine whose host had other work, the
slowest 10 s of seven runs had 100, 78, 83, 96, 82, 89 and 87% of the first rate, most often at 30 to 40 s. The guess was periodic work.

Each thread's CPU time was level through the dip, and 40% of the cores were idle. With folding and compaction paused, the rate was lower still and
varied more (52, 59, 49, 55, 49 and 42 thousand a second). The rate is the busiest customer's chain of hand-overs, about 3 ms each, divided by its share
of 0.4%. So it follows the latency of a wake-up, which the host decides.

On another machine, at a0916a8:

| Thousands a second, for each 10 s | Slowest, as a share of the first | Seconds that the cores waited for the host |
|---|---|---|
| 57, 76, 77, 89, 94, 107 | 100%, of a disturbed start | 223 |
| 105, 104, 96, 100, 106, 97 | 91% | 3 |
| 93, 99, 97, 94, 102, 99 | 100% | 10 |
| 90, 95, 93, 92, 100, 98 | 100% | 10 |
| 92, 95, 94, 92, 99, 98 | 99% | 7 |
| 94, 98, 93, 89, 95, 97 | 94% | 3 |

The third and fourth periods remain about 4% below the second. The first compactions run then.
