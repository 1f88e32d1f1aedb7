# Round trips of a transaction block

**Problem.** The interactive form ran at 1.3 times the peer in a closed loop, and one client's order took 2.1 times as long.

**Method.** One compute node, 200,000 orders, the standard mix with 256 prepared clients, everything on 12 cores of a machine whose other cores compiled. Development builds, in alternating runs of 4 s.
The load changed every role's time together, so compare each with `pgbench`'s. No idle machine was measured, and neither was the peer.

| Statement of an order | Before | Now |
|---|---|---|
| BEGIN | Nothing | Nothing |
| SELECT of prices | A position, then the backend | Both at once |
| Each INSERT ... SELECT | The backend, then a position and a key check | The backend and a position at once |
| INSERT ... VALUES, as an ORM sends it | The same | Only the backend |
| UPDATE | The backend, then a position and the lock | The backend and a position, then the lock |
| COMMIT | The log | The log |

## Where the time goes

A release build, as shares of the busy samples: backends 25%, the gateway's loops 25%, `pgbench` 18%, the log 12%, page servers 7%, the storage thread 4%.

| Backends | | Gateway's loops | |
|---|---|---|---|
| The executor | 31% | Sending to the client, in the kernel | 29% |
| Detaching, with the local commit | 14% | Storage requests | 12% |
| Beginning a batch, with resuming | 11% | Waking backends | 6% |
| Waiting for a batch and sending its completion | 11% | `memmove` and allocation | 8% |
| `GetCachedPlan` | 7% | Reading from the client | 4% |
| Starting the executor | 6% | The commit | 4% |

**Roofline.** Removing all detaching, resuming and hand-overs would save about 15% of the total. `pgbench`, the sends and the executor alone are a third of it. Twice the rate on the same cores is therefore out of reach of local changes.

## Each change by itself

| µs for each transaction | Backends | Gateway's loops | Page servers | `pgbench` | Requests that block a backend | Per second |
|---|---|---|---|---|---|---|
| Before | 221, 245, 273 | 217, 233, 261 | 77, 85, 95 | 229, 257, 262 | 0.20 | 11,050, 9,706, 8,818 |
| Early positions | 221, 247, 250 | 209, 232, 241 | 79, 89, 90 | 229, 249, 262 | 0.20 | 11,217, 10,033, 9,599 |
| And more deferred locks | 155, 211, 181 | 184, 241, 215 | 72, 94, 82 | 206, 261, 243 | 0.04 | 12,592, 9,462, 10,274 |
| The same, on a busier machine | 275, 215, 181 | 274, 235, 211 | 101, 86, 73 | 297, 263, 254 | 0.07 | 6,668, 8,239, 8,609 |
| And claims | 344, 205, 222 | 310, 225, 252 | 116, 80, 86 | 344, 264, 280 | 0.09 | 4,905, 8,520, 6,665 |

One client's median fell from 4.3 ms to 3.5 with early positions and to 3.0 with the deferred locks, in one run each.

With unprepared statements, all changes together took the rate from 8,333, 7,696 and 8,952 to 10,254, 9,957 and 10,768. That compares f658e4c2 with a build that also has unrelated changes to the log and to admission.

**Early positions** save latency and no CPU time. A position only has to be requested after the statement arrived, and the validation happens at the row cache's position, which is at least that. A position from before a wait
for a table lock would miss the holder's commit, so the backend reports the time of the last such release.

**Deferred locks.** One conflict made a row count as contended for 20,000 log records, so a seventh of the orders blocked a backend on their customer. That also closes the backend's queue. A statement is cheap to repeat, so its window is 256 records.
Repeated statements rose from 1% to between 1 and 2% of the transactions.

**Claims** remove 1.4 of a transaction's 2.5 lock requests. The guess was 5% less CPU time; no gain showed above the noise. What they buy is the round trip.

| Option for a conflicting insert | Verdict |
|---|---|
| It aborts the reservation, as for a function call | The block would fail at COMMIT, where PostgreSQL makes the second insert wait |
| The block requests its lock and does not wait for the reply | The same, in a smaller window |
| It recalls the reservation, and the claims become locks | Chosen. The price is that a silent node delays such inserts until it is fenced |

## What did not gain

`gateway_poll_us = 400`, and `backend_pool_size = 5` with `backend_queue_depth = 32`, were within the noise. Flushing statistics at each change of session was suspected, and is 2% of a backend.
