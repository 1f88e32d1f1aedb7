# Lock-free commits on compute nodes

## The problem

A speculation on cached rows made two requests in sequence: its deferred locks to their owners, and then its commit to the log leader. The first was one
of an order's four round trips, and most of what page servers did for it besides replay. The leader already validated the speculation's reads.

## The design

The deferred locks become conditions of the commit, and every lock that is requested is also marked at the leader.
[The manual](../../docs/internals/lock-free-commits.md) has the protocol. These choices are the compute node's:

| Question | Choice | Why |
|---|---|---|
| Deletions | They take a real lock | Then only granted locks and key reservations change whether a key exists. Insert checks, which bulk loads send by the million, need no mark, and an owner never reports a duplicate that a lock-free commit has deleted. Lock-free deletions would save one round trip on a statement that the main job does not have |
| An uncached row | A real lock, as before | A read and then a condition cost the same round trip, and add a chance of running twice. The gateway's prefetch already reads the rows that a statement increments |
| Waiting at the leader | Only a commit with an increment waits | Any other condition fails anyway if the holder writes the row |
| A wait over 100 ms | The gateway submits the same writes again under the slot's next id, for up to 1 s | The leader cannot wait longer, since the commit may hold locks. A probe at the owner would queue behind the holders that the commit is meant to pass |
| The leader lacks an incremented row | The gateway reads it and applies the increment, without a backend | Running the batch again would take an exclusive lock on a row that is merely old |
| The update of a row that the transaction has locked | No condition and no request | As a condition it met the mark of the next waiter, which can be stored between two holders |
| A hand-over | No second mark. The leader checks at the commit that no lock-free commit came in between | A second mark would add a round trip to each turn of a hot row |
| The switch | One, at the leader | With a switch on each compute node, one that does not mark would lose updates to one that commits lock-free |
| Before version 6 is finalized | No increments | The shared lock, its wait and the row reservations were a second implementation of the same thing |

`LockMode::Increment` stays at page servers, because ROW EXCLUSIVE table locks and the compute nodes of b3081022 use it. `LockWait::Revocable` stays in the
protocol, and is always declined.

## Measurements

One local cluster with two compute nodes and 200,000 orders, 32 clients in a closed loop for 10 s, all on five cores of a machine with a load of about 150.
Each figure is one run. The counts are reliable. The same work differed by up to 20% in CPU time between runs, so only larger differences mean anything.

| For each transaction | c9d6619f, with increment locks | Off, without increments | On |
|---|---|---|---|
| Standard mix: lock-free commits | | 0 | 0.996 |
| Lock requests | Not counted | 1.27 | 0.07 |
| Prefetches | 0.35 | 0.35 | 0.36 |
| µs of CPU: page servers; gateways; backends; log | 161; 284; 257; 273 | 134; 250; 221; 227 | 119; 259; 239; 258 |
| Flash sale: lock-free commits | | 0 | 1.000 |
| Lock requests | Not counted | 2.66 | 0.002 |
| µs of CPU | 152; 248; 158; 231 | 202; 311; 369; 304 | 91; 194; 139; 206 |
| Transactions a second | 3,727 | 2,964 | 4,483 |

The remaining lock requests of the standard mix are the refunds of uncached orders, and the checks of keys from a sequence that is too slow to be reserved.

To share the noise, two clusters then ran at once on those cores, three times for 10 s each, with the standard mix:

| µs of CPU for each transaction, in all roles; transactions a second | Off | On |
|---|---|---|
| Function calls | 1,093, 1,036, 1,211; 1,568, 1,537, 1,380 | 1,082, 892, 824; 1,305, 1,454, 1,471 |
| Transaction blocks | 3,107, 2,850, 2,599; 501, 575, 608 | 2,967, 3,027, 2,827; 515, 459, 571 |

So calls took 16% less CPU, and blocks, which pay for their marks, 3% more. The rates were 6% and 8% lower with it on, but differ more than that between runs.
Whether blocks lose at most 3% of their rate needs an idle machine.

## What went wrong

- An owner read its applied position after it had granted a hand-over. By then it could have replayed the predecessor's commit and a lock-free commit right behind it,
  which the handed-over row lacks, and the leader would have missed the lost update. Found by reading. The reply now has the position from before the grant.
- Increments were lock-free on any table, but only user tables are marked. The simulator's table showed it. One predicate, `is_marked_table`, now decides both.
- A failed commit first recorded a conflict for all of its locked rows. A changed range then sent an uncontended row to real locks for 20,000 records.
  Now only a changed version does, or a mark.
- The simulator stopped catching its planted read from a deposed lock owner in 10 minutes of seeds. The likely cause is that a marked lock is repeated at a position that the
  deposed owner never reaches. That fault now runs with lock-free commits off, and is caught again.
- An absent key that a speculation saw after an increment was safe only under the increment's shared lock. The speculation now takes the exclusive lock and looks again.

Point reads are not hedged yet.
