# Review of lock recovery and the standby log node

An independent review of [lock recovery](lock-recovery.md) and of the standby in the [health model](health-model.md). It found no second holder of a lock, lost update or lost commit.

## Fixed

A log node was a standby if its name started with `standby`, which changed the meaning of an existing configuration. It is now the key `standby`, refused on other roles.

## What was tried

| Attempt | Result |
|---|---|
| 27 clients for 90 s, with 24 kills and pauses of two page servers, some without an interval. Row locks with savepoints in blocks, bulk updates, a function on hot rows, increments, advisory locks, SERIALIZABLE, serial against explicit keys, and index builds | Exact totals, no leaked lock, and no error that a failover caused |
| The same on three page servers, with 13 faults, most with a pause of a compute node or the log leader during the move | Exact totals. Six transactions of the paused compute node failed with 40001, because it was fenced |
| A restart of all log nodes after a replacement, with the replaced member's outdated disk and one empty disk | The commit survives. Now a test |
| A refused report under a cached read, and under a write and DDL that unlock before their commit | 40001. Now a test |
| A failover while a bulk UPDATE waits, followed by an update of the rows that it has not reached | The expected deadlock did not occur. A batch is halved instead of waiting |

The older tests of lost locks now set `lock_recovery = false` and keep their assertions. That setting makes a transaction unrecoverable, whereas a refused report
advances `first_valid_epoch`. The new test covers the second path with the default settings.

## Open

Each can only fail a transaction. The last comes from reading, and was not reproduced.

- During any move, a compute node that has not reported is fenced after 0.6 s of silence, even if it holds no lock in the moved shards.
- A commit under a session's advisory lock that has no lock of its own, such as an insert into a table without a key, fails with 40001 if the lock's shard moves while it is in flight. `get_status` takes a transaction without grants for unrecoverable.

A third item, the report of revoked provisional locks, is [fixed](../bugs/revoked_lock_blocks_holder_after_failover.md).
