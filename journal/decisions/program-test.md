# Checking concurrent programs against stock PostgreSQL

At 37e69a6 a payment could be refunded twice under `FOR UPDATE`, a failed procedure could commit its first write, and a
function's result rows could be dropped, while all 566 cluster tests passed. The isolation test checks dependencies between
transactions, and all of those histories are legal READ COMMITTED ones, or differ only in messages that it does not record.
The differential test has one session. The missing property was "stock PostgreSQL could have given these replies".

## The oracle

| Option | Why not, or why |
|---|---|
| Invariants of hand-written workloads | They find only the faults that their author expected. |
| A model of PostgreSQL | It would need EvalPlanQual, foreign keys, triggers, portals and error states, and its own mistakes would be false alarms. |
| The same schedule on both systems, as `isolationtester` does | It waits until each step ends or blocks, which removes the races. |
| **Record freely, then search for a schedule on stock PostgreSQL** | Chosen. A valid outcome has a real execution as its witness. |

Only the last was built. The replay's SQL has calls of breakpoint functions, which send a notice and wait for an advisory lock
that the checker holds. A typical history needs 1.5 executions and 18 ms of CPU time (144 histories of stock PostgreSQL).

| Search | Result |
|---|---|
| Depth-first, with visited states | A wrong early choice left 2 of 2,184 histories undecided after 3,600 executions. |
| First the transitions whose context (the session's state and the commits so far) is new | 0 of 2,448 were undecided, the same seeds included. |
| Last the transitions whose result is known, and one order for BEGIN and the like | Not measured alone. 4 of 13,176 histories of the later, larger grammar are undecided after 60 s. |

Replays became slower as a run went on, until resetting a session took a second. The probable cause is that a backend keeps
the plans of dropped functions and scans them at each invalidation. The checker now reconnects every 200 executions.

## Soundness

With stock PostgreSQL as the system under test, every invalid history is the checker's fault. About 50,000 histories in all, and
the reading of reports on Waterline, showed these:

- A breakpoint after SAVEPOINT took a REPEATABLE READ snapshot early, and one after LOCK TABLE created a transaction block.
- A deadlock error had no breakpoint at the start of an exception block, or was caught and left no trace.
- The heap order differed between executions, and a sort put all row breakpoints before the first lock.
- A commit releases advisory locks after the others, which `pg_try_advisory_xact_lock` can see. The grammar no longer has it.
- NOWAIT can see a lock between its grant and an error of the same statement.
- Two states that differed only in which rows SKIP LOCKED had skipped had one hash. So had two REPEATABLE READ snapshots
  that were taken before and after a wait.

The last run, `--stock --seed 6000 --duration 600`, had one false alarm in 17,000 histories: several sessions waited
for one row while its holder replaced a function, and each kept the old function. The replay then allowed one waiter at a time.
It [now allows several](program-test-hour.md), but that history was not checked again.

## Finding the known faults

The first grammar had only random weights for each program, and found two of the seven faults in 4,300 programs. A race shows only if one session meets
another's lock, the holder has written something else, and the waiter reads that afterwards. These general biases found the rest:

| Change | Then found |
|---|---|
| Session 0 often runs up to its COMMIT first; faults fall at that point | |
| Transactions insert a new row, and routines end with a checksum of all tables | The table lock, the insert's wait and the lock of DDL |
| Some programs omit every construct that leaves the fast paths | The dropped rows |
| The page servers stall when the other sessions start, after one commit; the first two biases often coincide | The range read. Pauses of up to 40 ms at random times never found it in 15,000 programs. |

One run against 37e69a6, `program-test --default-settings --seed 1 --lanes 20`, on a 32-core machine with a load average of
150 to 200. Each report was assigned to its fault by reading it.

| Fault | Seed, lane, program | Seconds |
|---|---|---|
| An INSERT's wait moves behind a later read | 16-10-0 | 242 |
| A stale read after a wait for a table lock | 16-17-10 | 242 |
| A range read after a speculative lock misses the holder's commit | 17-1-2 | 242 |
| A paused node writes through the table lock of DDL | 23-3-0 | 352 |
| A stale read after a caught `unique_violation` | 25-3-11 | 371 |
| Result rows are dropped | 27-3-2 | 429 |
| A write that was rolled back commits | 39-4-11 | 533 |

Earlier runs also found the old version from FOR KEY SHARE, and a crash of a compute node.

## New findings

| Finding | State |
|---|---|
| A deadlock of a row lock and the queue of a table lock was never detected. | Fixed |
| A duplicate INSERT locked the existing row, so SKIP LOCKED skipped it. | Fixed |
| A later error of a function replaced a pending duplicate key error, and rows preceded that error. | Fixed |
| A cursor locked a row that it skipped. | Fixed |
| PREPARE did not fix a REPEATABLE READ snapshot. | Fixed |
| A NOWAIT error in a speculative pipeline lost the BindComplete and RowDescription before it. | Fixed |
| A FOR KEY SHARE cursor dropped a row that another transaction and then its own had updated. | Fixed |
| REPEATABLE READ shows one row for a reinserted key. | Fixed: the read fails with 40001, and the checker no longer stops there |
| A batch takes locks out of order. | Documented |
| A restarted node reads a table under another's ACCESS EXCLUSIVE lock, and commits a write to a second table. | Fixed, and the checker no longer allows it |
| On 37e69a6 a DELETE that had waited for a rewrite of its table missed its row, once. | Not reproduced by a script |

[The remaining caveats](remaining-caveats.md) has the designs of the last fixes.

Two runs on an 8-core machine, of 24 and 43 minutes with 36,000 histories, reported three more:

- A restarted node locked a row by its key under another node's ACCESS EXCLUSIVE lock. That path takes no snapshot, and so skipped the probe
  for missed locks. Fixed.
- A resumed node's DELETE by key returned a row of a truncated table, and then failed at its commit. The same fix took that program from
  4 invalid histories of 72 to none.
- A false alarm, for a 40001 at the COMMIT of a pipeline. The request and its failing variant had the same state up to that COMMIT, so the
  search tried only the first. The recorded history is valid now that the state includes the variant.

The next 20,000 histories had the first of those again, for an INSERT that found a duplicate. Fixing one path had been the mistake: every
query now probes for all its tables when it starts. They also had a `lastval` that showed a `nextval` after a duplicate key, which
PostgreSQL never reaches. A check before each `nextval` would end the batching of inserts, so the session's values are restored instead.

The next 5,000 had P0004 in place of 23505. That error carries a duplicate past an exception block to the statement that inserted it, which
checked the key again, just after another session had deleted the row. The first result is now kept.

## Open findings

The last hour, at 26b406f on six machines for ten minutes each, had 30,946 valid histories, 11 undecided and 3 invalid. Only their reports were read.

| Seed, lane, program | Report |
|---|---|
| 445461040-10-0, 847541526-11-0 | On a restarted node, a MERGE that changes no row does not wait for the SHARE lock of another node's CREATE INDEX or ALTER DOMAIN. Only row writes meet that lock at the page servers, and only ACCESS EXCLUSIVE locks have a key that queries probe. The likely fix is a second key for locks that exclude writers, probed for a query's result relations. |
| 554752092-1-0 | The documented 40001 for reading a reinserted key, after a RowDescription. Probably a false alarm: the checker's failing statement is a DO, which sends NoData. |

## What it does not cover

SERIALIZABLE, timeouts and cancellation, COPY, partitions, tables without a primary key, and the values of sequences. A 40P01
is accepted without a check for a cycle. An undecided history can be a real fault: on 37e69a6 several were.

## After the fixes of lock waits

Two runs, from seeds 783110392 and 235325382, had 16,347 valid histories, 8 undecided and 1 invalid. A model read those nine reports. The
replies of each undecided one agreed with the order of its commits, which is no proof.

The invalid one, `235325400-10-0`, was a fault of the checker, and was invalid with `--stock` too. A rollback to a savepoint undid the rename of
a table that was being replaced. The replay then added its breakpoint trigger to the old table, and that lock blocked a writer.
An event trigger now adds it within CREATE TABLE. Of 12 repetitions with `--stock`, 8 were invalid and 4 undecided before (with a search
timeout of 10 s), and all are valid now.
