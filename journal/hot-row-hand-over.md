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
