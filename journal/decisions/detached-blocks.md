# Transaction blocks that hold no backend

**Problem.** The interactive form ran at 0.8 times the peer. Its statements cost a backend 424 µs, and the same work in a function 48: each block had its own
process, which slept and lost its caches twice for each statement. 5,000 open blocks needed 5,000 backends.

**Decision.** Each batch of a block is a transaction of its own to PostgreSQL. At its end the backend hands the block's state to the gateway
(`session/pool/block.rs`), and any backend resumes it. The gateway keeps the state from before the batch, so a batch can speculate as an autocommit one does: it
reads the row cache, and the gateway takes its locks, checks its inserts and validates its reads in one round trip. The backend then never waits, and the batch can
use the dispatch queue of a running backend.

**Gain by itself.** CPU µs for each transaction of the standard mix, in alternating runs of 5 s with `waterline.enable_detached_blocks` on and off. Development build,
before the event loops, 128 prepared clients, 200,000 orders. The machine's load average was 90, so the rates say little.

| | Backends | Gateway | Log | Page servers | Requests that a backend waits for | Transactions a second |
|---|---|---|---|---|---|---|
| Off | 931, 809 | 574, 525 | 344, 315 | 250, 221 | 1.34, 1.15 | 1,121, 1,523 |
| On | 414, 346 | 504, 468 | 290, 250 | 222, 193 | 0.57, 0.25 | 1,443, 1,671 |
| Flash sale with 32 clients, off | 953 | 974 | 704 | 519 | 2.10 | 823 |
| Flash sale, on | 593 | 987 | 662 | 432 | 0.59 | 838 |

One transaction in 100 repeated a statement. The profile that remains is flat: suspending, resuming and the table locks have no function above 0.3% of the compute
node. What is left to remove are the 2.5 validations of each transaction, each a round trip to the log and to a lock owner.

With the event loops and the statement cache, at a load average of 190, one run each took the backends from 1,548 to 989 µs (prepared), 1,041 to 674 (unprepared)
and 876 to 471 (simple queries). The rate against the peer was not measured. 5,000 blocks that each held an inserted row open at once needed at most 37 backends.

## Table locks

| Option | Verdict |
|---|---|
| Let DDL wait for detached blocks after its lock is granted, as it does for deferred commits | The block's next statement then waits for that DDL: a deadlock that PostgreSQL does not have. |
| Give every block a backend again when DDL arrives | 5,000 open blocks would exhaust the backends at the worst moment. |
| One dummy `PGPROC` for each block, as for prepared transactions | Each statement would change the shared lock table, whose size also grows with that number. |
| One dummy `PGPROC` for all blocks, and a list for each session in memory that the gateway maps | Chosen. A statement writes only its own list, and the gateway ends a block with one store. |

None of the first three was built. The proxy's locks are released lazily: by a process that is about to request a strong lock, and otherwise by a background
process within 20 ms of a new waiter. Deadlock detection needed no new edge, because a block can wait only while it has a backend, which then holds its locks too.
It takes them ahead of the waiters by joining the proxy's lock group for one request.

PostgreSQL's `WaitForLockers` does not see the proxy. Concurrent index DDL therefore waits for local detached blocks at the points where it waits for other nodes.
DETACH PARTITION CONCURRENTLY has such a point only after it has locked the partition, so a block that uses a partitioned table keeps its backend.

A holder of a table lock now needs a backend for its next statement, and its waiters can have them all. It then takes the reserve backend. That first broke
`pgbench -M prepared` with more clients than backends, if its blocks could not detach: one of them kept the reserve while `PQprepare` blocked its thread. So a block
takes the reserve only while most backends are busy, and REPEATABLE READ keeps its backend from BEGIN on.

A block's first statement once left its locks listed, if its validation failed and its second attempt raised an error. That attempt resumed nothing, so its backend
did not know of the list, and DDL waited for an idle session. The gateway now clears it.

## What moves, and what does not

- **Command ids** are kept by counting up again, so that write records are copied as bytes.
- **Deferred foreign keys.** The trigger queue is private. The local commit fires the triggers, wrappers record the calls, and the next batch queues them again.
- **Savepoints** are defined again. A batch inside one does not speculate: its error would roll back to the savepoint, and release the locks of earlier batches.
- **SET LOCAL** moves for custom parameters and timeouts. A role or `search_path` would discard the backend's plans at each switch of sessions.
- **A failed block** detached at first. An Execute of its failed portal then gave 34000 instead of 25P02, so it now keeps its backend until its ROLLBACK.
- **REPEATABLE READ** keeps its backend. Its storage position could move, but its snapshot of the local catalog needs an `xmin` that outlasts the transaction.

The state is copied in both directions for each batch, so the cost is quadratic in the block's size. It is bounded at 32 KiB, which also bounds the gateway's memory.
