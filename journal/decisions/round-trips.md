# Fewer round trips: increments and reservations

## Problem

A new order took five round trips: the client's, the customer's read, the locks and checks, and the commit's two. A hot row took one
more for each group of waiters, and each waiter held a backend. With a small pool of backends that would stop everything else.

| Bound | Computed |
|---|---|
| Round trips of a new order | The client's, one to a page server for a customer that is not cached, and 1.5 for a commit that followers acknowledge directly: 3.5 |
| A row that is passed between backends | Two wake-ups and the end of a transaction, 100 to 200 µs under load: 5,000 to 10,000 a second, even if one node keeps the lock. The flash sale needs 15,000 at 100,000 transactions a second |
| A row that the log leader updates | One copy of the commit's writes, under 1 µs of the leader's 4 to 6 |

## Options

| Option | Outcome |
|---|---|
| A node keeps the lock and passes the row among its transactions | Not built. It is general, but is bound as above, blocks backends, and stalls the other nodes for each tenure. |
| The lock owner applies the increment and hands the row over | Not built. Commits form a chain, so one abort fails all that follow, and two hot rows need two predecessors. |
| One lock table at the log leader | Not built; estimated below. |
| **A shared increment lock, and the leader applies the delta** | Chosen. There is no chain and no wait, and the log still holds full rows, so no reader changes. |
| A real lock with the prefetched read | Rejected. A wrong prediction shows to NOWAIT and can deadlock. |
| **Revocable reservations, of a sequence's key range and of a prefetched row** | Chosen. The owner only names the holder in each conflicting grant, and the requester logs that holder's abort. No callback is needed, so a paused node blocks nobody. |

**The lock table at the leader.** A commit would take its own locks, which saves a round trip if its rows are cached and current.
A customer's row usually is not: with N compute nodes, another node wrote it last in 1 - 1/N of orders, so the read remains, and
an uncached order takes the same four round trips as now. The absence of a key still needs a page server. Five lock entries
taken and released add about 1 µs to the leader, and interactive transactions would add all their lock requests to the one
machine that limits a burst. A change of leader would lose every lock instead of those of some shards. It would gain one round
trip for `update_status` and for customers that were written in the last second.

## Result

An order makes one request to a page server, whether or not its customer is cached, so it takes four round trips. The commit's
half is not removed. A hot row's lock travels beside the customer's; if the customer's row was reserved, it is one more round trip,
in which nothing waits for another transaction.

Groups were removed. A hot row that is not incremented, as with RETURNING, is again handed over once for each round trip. Groups
had gained 1.4 to 2 times through the Rust client and nothing through PostgreSQL ([hand-over](hot-row-hand-over.md#groups)).

All figures are from a development build on 32 cores at a load average of 90 to 190, with 200,000 orders, in alternating runs.
Only ratios and counts mean anything.

Flash sale, `pgbench -M prepared -c 128 -T 8` on each of two compute nodes:

| `waterline.enable_increments` | Per second | Discarded attempts | Backend requests for each | Compute µs | Page server µs |
|---|---|---|---|---|---|
| off | 2,965, 3,031, 3,323 | 16% | 1.8 to 1.9 | 902, 766, 779 | 325, 220, 211 |
| on | 12,404, 12,058, 13,037 | under 0.05% | 0.01 to 0.02 | 361, 331, 301 | 63, 55, 54 |

Adding 200 interactive flash sales a second, which lock the same rows exclusively, took one run from 10,995 to 10,465, still with
under 0.05% discarded. That needs the increment to wait at a conflict: if it failed, its second attempt would be one more
exclusive holder.

Standard mix, `waterline-client-bench --threads 2 --concurrency 512 --seconds 5`:

| `key_reservations` | Per second | Client µs | Page servers' request threads, µs, in three other runs |
|---|---|---|---|
| false | 30,121, 31,144, 38,451, 37,137, 41,307 | 39.8, 37.5, 35.1, 36.5, 34.2 | 23.2, 23.0, 22.1 |
| true | 38,894, 35,049, 37,164, 44,435, 46,102 | 32.6, 36.0, 33.0, 33.2, 32.9 | 19.6, 23.8, 21.9 |

In the flash sale 95 to 97% of orders need no check. The guess was 10 µs less on the page servers; the gain there is within the noise.
Through PostgreSQL the CPU time did not differ measurably either. What reservations buy is the round trip. The row
reservation's own gain is a count, one request instead of two for an uncached order; its latency was not measured between machines.

## Less copying and allocation

Boxing the commit request and the rare branches of its future, and keeping short keys and single-row reads off the heap, gained about 2% of a
compute node's time. These are `perf` samples relative to those in PostgreSQL's own binary, which did not change, in three runs each:

| | Extension and libc in the backends | `memmove`, share of all samples, one run |
|---|---|---|
| Before | 1.06, 1.05, 1.08 | 2.8% |
| After | 1.02, 1.02, 0.99 | 2.2% |

The profile is flat: no function of `client` has over 1%. The gateway's own code stayed at 0.70, and it spends nearly as much again in the
kernel, mostly to sleep and wake.
