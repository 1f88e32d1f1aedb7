# Review of detached blocks

An independent review of [detached blocks](detached-blocks.md), on a development build and a busy machine.

## Bugs

**ALTER CONSTRAINT ended the session.** It does not lock the referenced table, so it can make a trigger immediate while a block has a deferred event for it. Resuming
the block then fired the event without a snapshot, where errors are fatal. The event is now queued as deferred, whatever the catalog says.

**A row's waiter kept the reserve backend from the row's holder.** DDL waited for two blocks, and its own waiters had all backends. One block took the reserve and waited
for a row of the other. No deadlock detector sees the wait for a backend, so the node stalled for `max_queue_wait_ms`. That wait now fails with 40001 after 1 s, if
another session needs the reserve. PostgreSQL would fail neither. Not tried: more reserve backends, which as many waiters would fill.

**A hot row's throughput collapsed at `max_backends`.** The holder left its backend after each statement, and queued behind waiters that took it until their eviction.
A block with row locks now keeps its backend while the node is at that limit and waits use half of their budget. The table has commits in 20 s by 24 clients that
update the same two rows, with `max_backends = 8`. It affects only speed, so it has no test.

| Variant | Commits |
|---|---|
| Before | 63, 71, 59 |
| After, in alternating runs | 263, 324, 230 |
| `waterline.enable_detached_blocks = off` | 919 |

A holder still lost its backend to a follower's batch, and then queued behind the row's waiters. Under that load a block now neither follows nor is followed, and one with
row locks precedes the pool's other waiters. The two changes were measured only together: pgbench with the same clients and limit, runs of 4 s that alternate between on and off, at a load average of 150.

| Commits a second | Detached, before | Detached, after | Off |
|---|---|---|---|
| The two updates alone | 93, 98, 64 | 91, 91, 99 | 52 to 63 |
| With one read before them and two after | 8, 69, 115 | 130, 123, 32 | 104 to 145 |

Only the second workload shows the gap. The run with 32 had 19 evictions, and its cause was not found. A holder still leaves the reserve backend, which a block without row locks can take.

## What found nothing

- About 38,000 random batches in simple, extended, prepared and pipelined form, against stock PostgreSQL: savepoints, deferred keys, SET LOCAL, roles, cursors, chains
  and errors, with a second session that probed locks and settings. Twice only PostgreSQL waited in FOR KEY SHARE SKIP LOCKED. An earlier run found the table lock of a
  repeated first statement, which the author had just fixed.
- 23 DDL statements against three kinds of open block, from either node, with detaching on and off. Also DROP DATABASE and templates.
- Transfers by 24 clients under cancellation, timeouts, disconnections, DDL, and kills of log nodes and page servers.
- A backend's crash, and DDL that skips a paused node with open blocks.
- `program-test` with seeds 770001 to 770019 (1,679 valid histories, one undecided), and `isolation-test` with seed 770001.
