# Keeping reports away from the orders

## Problem

On separate machines with 50 analysts, the orders' p99 rose from 34 ms to 8.5 s. Reports that a query server had not admitted in 10 s ran on a compute node, and eleven were still
running four minutes after their clients had gone. The query server's long queue was FIFO: a report of 0.2 core-seconds took 29 s beside 20 analysts.

## What becomes a report on a compute node

| Option | Outcome |
|---|---|
| A plan whose estimate exceeds a threshold takes a slot before it starts | Not built. It misses tables without statistics and work inside functions, and a generic plan's guess of a third of the table would put fast statements in a queue |
| Counting the rows that the gateway sends | Not built. Sorts and nested loops make no request, and the gateway does not see table locks |
| A background process that pauses backends | Not built. The wait reporter blocks in an outage of storage, and paused backends would stay paused |
| **A CPU-time timer in each backend, which pauses it in `CHECK_FOR_INTERRUPTS`** | Chosen. A query costs a few stores, and a backend one signal for each 20 ms of CPU time. Parallel workers do the same |

## Slots

| Option | Outcome |
|---|---|
| A semaphore | Not built. A holder that waits for a lock, whose owner waits for a slot, is a deadlock that no detector sees. An idle cursor would hold a slot for ever |
| Round robin under a rate limit | Not built. All 50 reports would age together, and all would pass the staleness limit |
| **The oldest few entries with a lease of 0.5 s, in a short and a long queue** | Chosen. A blocked or dead process loses its slot without any clean-up |

## Priority

The first plan was a nice value. It has no effect between autogroups ([scheduling](scheduling.md)), and each backend has its own. An unprivileged process also cannot restore
it, and one that is preempted under a lightweight lock delays the others. So a report reads its own run queue delay, and sleeps for four times that, at a point where it holds no such lock.
It does so only while other backends start queries.

## Waiting

- A waiting report keeps its backend, and a quarter of `max_backends` bounds them. Giving up the backend would need a repeatable attempt, which a transaction block is not.
- A statement under a million rows still runs locally after 10 s. Its plan takes about a second there, so a refusal would be worse.
- With every query server down, a statement waits for about as long as its local plan would run. A refusal instead would make one dead node stop all large queries.
- The role and the limit are a new last field of the request. An older query server ignores it and refuses after 10 s, and the compute node then asks again.

## Measurements

Optimized development builds, 600,000 orders, no aggregate cache. The query server had one core, and all other nodes and pgbench shared two. 16 clients offered 200 hot transactions a second
for 15 s, beside 50 analysts on reports 3 and 4 with `offload_min_rows = 50000`. Compilers kept the machine's load near 400, so the orders' p99 without analysts ranged from 41 to 324 ms.
The builds alternated. Each cell has all runs.

| Reports | Build | Orders' p50, ms | p99 | The same run's p99 without analysts | Reports finished | Running 2 s after the clients left |
|---|---|---|---|---|---|---|
| Offloaded | b3081022 | 598; 1,148; 3,189 | 1,589; 1,723; 3,880 | 112; 324; 121 | 89; 98; 89 | 40; 32; 39 |
| Offloaded | New | 27; 12 | 134; 72 | 203; 44 | 157; 173 | 0; 0 |
| `enable_offload = off` | b3081022 | 3,453; 3,222 | 4,073; 4,312 | 118; 64 | 4; 4 | 50; 50 |
| `enable_offload = off` | New | 31; 13 | 183; 112 | 201; 41 | 4; 5 | 0; 0 |

The offloaded rows show the gain of waiting alone, since no new run had a local report. The others show that of the slots and the yielding together.
The noise is too large to tell whether the p99 rises by less than 10%. The query server's new order was not timed.

## Wrong guesses

- `PGPROC.isRegularBackend` seemed to tell backends from parallel workers. Pooled backends clear it, so the limit on backends never applied. Its test found that.

## Limits

- A statement under 0.1 s of CPU time is never paused, so many of those at once still compete with the orders.
- The gateway and the page servers work for a local report at normal priority. Only the slots bound that.
