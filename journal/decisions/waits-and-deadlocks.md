# Waits and deadlocks across nodes

**Problem.** Row locks are on the page servers, table locks in each PostgreSQL, and advisory locks in both. Each detector saw
its own part, so a mixed cycle hung or ended by a 60 s timeout. Nothing could be added to a request that does not wait. The
rejected options below were reasoned about, not built.

## One graph

| Option | Outcome |
|---|---|
| Send the backend's pid with each lock, and merge its transactions | Rejected. A commit keeps its locks until it is replayed, so a lagging owner would show false cycles. |
| The waiting backend collects the graph from the other nodes | Rejected. A stall would make every backend connect to every node. |
| **A process on each node reports its waits to a page server** | Chosen. There is one detector, so one victim. A backend marks a request only after 100 ms, and the reporter is idle until then. |

The first version let only storage requests and other nodes' sessions be victims, and canceled the latter with SIGINT. That
missed two readers who each wait for the other node's table lock. The reporter now removes a victim from PostgreSQL's wait
queue, as PostgreSQL's own check does.

`pg_blocking_pids` was not used to collect local edges, because it lists every earlier waiter for each one.

## Waiting for an insert

A statement by primary key locks without a snapshot, so it waited for an uncommitted insert and then changed the new row.

| Option | Outcome |
|---|---|
| Time out after some milliseconds, and use a snapshot | Rejected. A long queue on a hot row would lose its hand-overs. |
| Do not wait for holders in mode `Update` | Rejected. A row that is hot under FOR UPDATE would pay a round trip while it is locked. |
| **A separate mode for inserts and deletes** | Chosen. The request fails as soon as that mode is held, and only then takes a snapshot. A delete after FOR UPDATE costs one more request. |

The same mode lets a duplicate ignore mere lockers. Its probe is never held, or two inserters that waited for an aborted third
would deadlock on their upgrades.

A key that one transaction deletes and inserts again looks like an update, so it gets an entry in the table of moved rows.
Between transactions the page server walks the key's versions, in parallel with the read of that entry.

## SERIALIZABLE

The isolation suite showed that the first of two transactions to commit was the one to fail, because its read ranges met the
other's row locks. Worse, one idle writer failed every retry of a transaction that scans its table. Reads and writes now
conflict in a separate lock space, and only during commits. That costs a request for the written keys.

## Table locks

A table lock in storage exempted the writers that each page server already knew, so a transaction could be waited for on one
server and blocked on another. Retrying with a timeout would have hidden real deadlocks. The lock now ignores the nodes that
hold PostgreSQL's lock, which have no writers left.

## Cost

A profile of all processes during `cargo xtask bench --orders 100000 --duration 10 --warmup 2 --clients 128` (development build,
16 cores, 13,014 transactions per second) had 63,000 samples. The reporter and the functions that these changes added or
extended had about 60 of their own. There was no run of the previous build to compare with.
