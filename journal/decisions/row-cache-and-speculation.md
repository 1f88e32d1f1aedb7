# The row cache and speculation

**Problem.** A backend pays for each blocking wait in CPU, and between machines in a round trip or more. Without a cache
`place_order` waits for a read position, six product reads, the customer read, the customer lock and the commit.

## Invalidation

| Option | For | Against |
|---|---|---|
| Each compute node follows a feed of changed keys | Served by followers | The feed trails the read position, so a read waits again or misses |
| The changed keys come with the read position | The cache is exactly at the position when a backend gets it | The leader sends about 5 bytes per replaced row to each compute node |
| The feed carries whole rows | A row that another node updates stays cached | About 110 bytes per transaction and node: 370 MB/s for 16 nodes in a burst |

The second was built; the others were rejected on these estimates. Inserts are not listed, so absent keys and ranges are
not cached. The consequence of sending no rows: with many compute nodes the customer read almost always misses, since
each read of a customer is followed by its update on some node.

## Validation

A speculative statement reads the newest cached versions and notes its locks. The gateway then takes the locks and a
read position in parallel, checks the reads against the invalidations, and commits, all in one request.

Two mistakes that were found by reasoning, not by a test:

- Taking the position in parallel is wrong if a read follows a lock. The lock's previous holder may commit between the
  position and the grant, having changed the row that was read. Such a validation now takes the position after the grant.
- A statement that only locks took no read position at all, so a deposed owner's row could reach the client through
  `RETURNING`. A lock request now confirms its epoch with a parallel read position.

One that a test found, once in three runs of the suite: a connection's first statement updated no row of a table that another
node had just created and filled. Those rows are written without locks, so an owner must apply the last schema change before
it grants one, and the gateway learned of that change only from the parallel read position. It now locks again in that case.
A loop of the scenario failed 12 times in 1,784 before and 0 times in 1,907 after.

## Gain

Release build of 7d2b70c, 32 cores, `cargo xtask bench --orders 1000000 --duration 15 --warmup 3 --clients 256`, alternating
with `PGOPTIONS='-c waterline.enable_speculation=off'`. The cache is on in both; its own gain was not measured.

| Speculation | Transactions per second | p99 ms | Compute CPU µs |
|---|---|---|---|
| Off | 20,269 / 18,636 / 18,451 | 24.0 / 25.8 / 24.9 | 740 / 781 / 787 |
| On | 21,717 / 21,042 / 25,034 | 29.5 / 27.3 / 22.9 | 673 / 688 / 642 |

The median rate rose by 17%, and the median p99 got worse. The guess had been about 450 µs per transaction for all roles; it
is 850-900. Unlogged PostgreSQL runs this mix in 290 µs, so the backend and the gateway are the place to profile first.

## Rejected: taking lost locks again

After a change of lock owner, a transaction could lock its rows at the new owner and commit if their versions are
unchanged. That is unsafe, because a commit that only locks a row leaves no version. A delete of a parent row would miss
a child that was inserted under a key-share lock in between. Planned moves drain the shard instead, and a crash gives 40001.
