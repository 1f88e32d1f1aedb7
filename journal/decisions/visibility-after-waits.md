# What a statement sees after a wait

## Problem

Four fast paths each let a statement miss a commit that its transaction had waited for, so a payment could be refunded twice. Each was
right for the case that it was built for. None stated the rule: after a wait or a conflict, every later snapshot includes that commit.
On an idle machine parallel requests finish in one order, so no test saw it; `injected_delay_ms` now reorders them.

| Path | Cause | Fix | Rejected |
|---|---|---|---|
| Validation of a speculation | The position was taken beside the locks, unless a point read had followed one | It is taken again if it is below the owners' applied position | Always in sequence: a round trip for every validation |
| Deferred insert check | Later statements read before it | It runs before the next snapshot. A function that alternates inserts and reads in a transaction block pays a round trip each time | Checking at every INSERT |
| Duplicate key | The reply had no position | It has the owner's | |
| One position for a client message | A wait for a table lock was not noticed | The holder stores the time of its release in shared memory, if it has a lock outside PostgreSQL's fast path | A position for each statement, or after each new table lock: a round trip for every statement of a function |

A function such as `dblink_exec` can learn of a commit too, so it ends the reuse for its transaction.

Speculation and hand-over were about ten flags, and the commit did not check one of them. They are now one enum, and a request that
fails leaves it in `Failed` unless the reply restores it.

FOR KEY SHARE must follow an update whose transaction held FOR UPDATE, but a version does not record its lock. Recording it would add a
write to the commonest locking pattern. So a request follows the update if it waited, and a statement on one primary key locks before
it takes its snapshot. Any other statement returns its snapshot's version, with equal key columns, if such a holder commits between
the snapshot and the lock request.

## Index entries

The old entry's key was computed again, and IMMUTABLE is not enforced. Verifying the computed entry cannot work for a partial index,
whose predicate may now be false, and repairing a miss scans the index. Evaluating under fixed settings changes the answers. So
an index that is not known to be deterministic maps each row key to its entry key, in its own storage, where DROP removes it too.

## A position that outlived its transaction

The fix that made PREPARE take a REPEATABLE READ snapshot tested only whether a snapshot was active. The snapshot of a failed statement
stays active until its ROLLBACK, which runs after the abort's callback. So that ROLLBACK fixed a position, and the backend's next transaction
read at it. The program test missed it, because its sessions set the level only in BEGIN; the isolation test failed at once. Fixing a
position now asserts that a transaction is in progress.
