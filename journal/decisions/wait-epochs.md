# Wait epochs

## Problem

A READ COMMITTED snapshot gets its position at its first read. If its statement waits first, it sees the commits during the wait.
`late_reads::may_read_after` guessed from the plan whether a statement would read later, and then requested a position before every possible wait. It missed
[simple expressions](../bugs/expression_reads_after_wait.md), [constraints](../bugs/constraint_reads_after_row_wait.md), [stable triggers](../bugs/stable_trigger_reads_after_wait.md)
and [table locks](../bugs/table_lock_wait_repeats_function.md). Each false alarm [took a hot row's update out of its speculation](../bugs/function_call_overflows_row_queue.md).

## Design

PostgreSQL's two static snapshots carry an epoch, which every copy keeps. A wait gives its position to all epochs so far, and begins another. The snapshots'
numbers, the plan analysis, the special case for rules and the position in `KeyInTransition` are deleted.

The rule is that a wait is listed only once it has a position. An unlisted wait is equivalent to a later start of the statement.

| Question | Options | Choice |
|---|---|---|
| When does a row wait get its position? | With the lock request; after a timer of 10 ms; once the owner lists the wait | The last. With the others, a request that is only delayed gets a position from before its row was inserted, and then updates a row that its snapshot lacks. Speculations already poll that list. |
| How does the position reach the backend? | A field of `Locked`; a wrapper of any reply | The wrapper. An exception handler continues after a timeout or a cancellation, and the enclosing snapshot then reads. |
| Which snapshots precede the wait of a deferred insert check? | All; those before its insert | Each such insert ends an epoch. One request can wait for several keys, each with its own position. |
| Who acts for a table lock's waiter? | The holder, before its commit; the waiter's signal handler; the wait reporter | The reporter. The holder misses a third session's commit, and a handler would have to run a request. |
| When does that waiter raise its epoch? | At its next hook; in an invalidation callback | The callback. A function's statement takes its snapshot after the lock and before any hook, and must see the holder's commit. |

The rejected options were not built.

## What failed

The first build stored 11 instead of 10 for `UPDATE ... SET amount = get_volatile_price() WHERE id = 1` behind FOR UPDATE. The lock by key precedes the
computation of the new row, whereas PostgreSQL computes it first, and again only if the row has changed. The guess had hidden that. Now a volatile function
in the scan's output disables the lock by key. For one that a stable function calls, the computation keeps the epoch from before the wait if the row is unchanged.

Without the guess, an UPDATE that calls a stable function can wait in the gateway and run again, which would reopen
[queued_update_takes_late_snapshot](../bugs/queued_update_takes_late_snapshot.md). So a stalled queue gives its waiters a position too. Applying that at once would turn
every waiting increment into an exclusive lock, so the next attempt speculates until its first statement reads at its snapshot.

A snapshot first gave up its wait's position if its table had got an index meanwhile, as it does after a rewrite. Run on stock PostgreSQL, that test returned 10, against
11 here. The snapshot now keeps the position, and gets 40001 if its plan uses the index. Hiding the index from the planner was rejected: a volatile function's
statements are planned under their caller's older snapshot, and would lose the index too.

## Cost

- No request for an uncontended lock or insert: `tests/transactions/test_request_counts.py` is unchanged. A statement with a user's function no longer requests a position that it does not use.
- A listed row wait costs the gateway one request for a position, and a share of one listing each 50 ms.
- A held advisory lock costs a position, and one more lock request if its holder is on another node. `pg_sleep` and DDL inside a function cost a position.
- A table lock's wait shows up to 0.1 s later, or 0.3 s in a speculation. [The review's fixes](../bugs/wait_epochs_review.md#fixes) extended this to waits during parsing.

## Barriers

The extension's calls that ran insert checks or validated a speculation now go through `barrier::prepare_side_effect`. It takes the kind of effect, because
doing both everywhere would cost requests: a trigger's call would end its speculation, and a clock function would run the checks that the commit carries for free.
