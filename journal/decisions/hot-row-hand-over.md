# Hand-over of hot rows

## Problem

A row lock is held from its grant until the owner replays the commit: two trips between gateway and owner, a quorum write
and the feed. In the flash sale 15% of transactions update one row, so that time caps the whole workload.

## Options

| Option | Outcome |
|---|---|
| Release when the gateway gets the acknowledgement | Not built. It saves only the feed's delay. |
| Hand over at submission. If the log cannot prove that the predecessor committed, wait for it at the owner and resubmit | Built on the owner's side, then removed. One late commit sends every successor down the slow path, so the chain also needed damping. |
| **Hand over only to speculative transactions, and abort if the proof is missing** | Chosen. Speculation already withholds output and reruns statements, so no confirmation request is needed. |

## Details that were wrong at first

- The log keeps one outcome for each slot, and a slot moves on within a commit's round trip. "No abort since" is not proof
  of a commit, because a refused commit may leave no record. The outcome now carries a bitmap of the last 64 sequences.
- A retried lock request finds its lock already held. It must still get the predecessor's row, not the committed one.
- A read after a hand-over would see the predecessor's hot row but none of its other rows. Raising the snapshot fixes that
  for a later statement but moves it inside the current one, so any further request now fails the speculation.
- The flash sale also reads the hot row, for its price, so validation of cached reads would usually fail. A contended key now
  ends the cached reads but keeps the output withheld.

## Measurements

Flash sale through PostgreSQL, 64 clients, 4 s each, alternating. This was the development build on a machine at a load
average of 115, so only the ratio means anything, and it includes the gain of speculation itself.

| `waterline.enable_speculation` | Transactions per second |
|---|---|
| off | 1,052, 1,238, 1,306 |
| on | 1,684, 1,570, 2,429 |

A waiter that cannot accept a hand-over stalls the chain for a whole commit, so a statement's first rerun is now speculative
too. On the hot row's owner, hand-overs were 67% of contended grants before that change and 72% after, in one run each.

## The backoff switched it off

A hand-over is wasted if the transaction then reads or locks anything else, so the backend declined the next 1,024 on that
table. The stress test's counters showed the cost: 7% of its customer locks are followed by another request, which kept every
backend in the backoff, and a waiter that declines also stops the chain for those behind it. The backoff now starts at zero,
doubles with each wasted hand-over and halves with each other one.

The stress test's clients on 10 customers, 128 connections, 8 s, alternating, development build on 16 cores:

| Backoff | Writes per second | Commits after a hand-over | `place_order` p99, ms |
|---|---|---|---|
| 1,024 requests | 3,263, 2,882, 3,259 | 0.2%, 0.2%, 0.0% | 223, 220, 165 |
| Adaptive | 3,876, 3,982, 4,342 | 58%, 58%, 58% | 159, 156, 133 |

## The first waiter

Only a holder that had itself waited sent a hand-over, so the first waiter of each queue waited for a whole commit and its replay,
about four round trips. With the workload's skew, 40,000 transactions a second and locks held for 11 ms, about 4% of transactions
are such a waiter (computed), which is inside the p99. The owner now remembers recent conflicts, and the next 16 holders of the row
send their hand-over in the packet of their node's next request. Sending one for every write was rejected for the page servers' CPU.

Its own gain was not resolved: on a loaded machine identical runs ranged from 22,000 to 74,000 a second.

## Groups

[Increments](round-trips.md) have since replaced them.

On separate machines the busiest customer was passed on every 7 to 10 ms, which capped the cluster at 155,000 a second. More
connections then only lengthened its queue, to waits of 17 s. No tuning removes that round trip, but a long queue has several
waiters from each compute node. The owner now grants up to eight of them together, and fixes their order. The gateway passes the
row from one to the next, so the rate on a row grows with its queue.

| Detail | Why |
|---|---|
| The order is fixed at the grant | Hand-overs can be reordered by a reconnection, and the next waiter would get the older row. |
| A group starts only at a transaction that was itself handed the row | That one can only commit or fail, so it does not keep the others waiting. |
| A member waits for at most 100 ms | Deadlock detection cannot see this wait. |
| A link's locks are not escalated | Escalation removes the link, and a retried request would then skip that member. |

Flash sale, development build, 16 cores of a loaded machine. Transactions per second, and the p99 in ms:

| | Without groups | With groups |
|---|---|---|
| Rust client, 4 sessions of 64 clients | 17,117 (95), 15,966 (105) | 34,338 (30), 22,471 (43) |
| PostgreSQL, 2 nodes of 64 clients | 6,966 (94) | 6,707 (81) |

A third round was lost to other work on the machine. Through PostgreSQL on one machine the step is the backend's wake-up and not
the round trip, so nothing was gained there. The Rust client's reruns rose from 1.5% of transactions to 3 to 3.5%.

The collapse had a second cause, found by reading. The leader keeps 524,288 changes, 3.5 s at that rate, and rejects older cached
reads. After a longer wait every speculation therefore aborted, with all its successors. A waiter now validates its reads every
100 ms and commits with the newest position at which they held.
