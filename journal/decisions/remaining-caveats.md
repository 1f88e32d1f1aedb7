# Removing the caveats that described wrong results

The documents listed six differences from PostgreSQL that were wrong results, and the program test had two open findings. None of the
six is a history that stock PostgreSQL can give. The costs below are counts of requests; none was timed.

## Errors in a speculation

A final error dropped all output since the speculation began, BindComplete and RowDescription included.

| Error | Now |
|---|---|
| 55P03 | Validates, and keeps all output. If the validation fails, the batch runs again. Always running it again would double `lock_timeout`. |
| Cancellation, timeout | A validation of cached reads needs the log, which may be the cause of the timeout. So the replies up to the first result are kept, and the error is that of the first statement, as if it had been slow. Off the row cache the validation is free, and all output is kept. |

## The unnamed statement

The gateway knew only how many Parse messages had succeeded, which does not tell a failed Parse from a skipped one. The backend now
reports the position of each failed message. In a streamed batch with a Query or COPY data, requests and replies do not count alike, so
after an error there the session keeps its backend, which has the statement. `test_random_sessions` no longer avoids the case.

## Readers on a node without a table lock

A transaction on such a node could read the locked table and commit a write to another, which breaks a mutex made of LOCK TABLE.

| Option | Why not |
|---|---|
| Every read checks for table locks at its page server | Cached reads never reach one. |
| A starting node copies the locks of its peers | It cannot reach a peer that is cut off from it, and a paused node's own sessions hold conflicting locks. |
| **A node that may have missed a lock probes a key for each table (chosen)** | |

By count, a healthy node pays two shared-memory loads for each scan. An ACCESS EXCLUSIVE lock pays two lock requests and a read of the
registry, and one commit if a node lacks it.

## Reinserted keys

Showing both rows would need two rows under one key in every scan, handle and lock. A check at the insert would cost each REPEATABLE
READ insert a read, and fail transactions that never look at the key. So the read fails. A scan sees both rows anyway, and a point
read of an own insert now costs the request that any other point read costs.

## FOR KEY SHARE

The lock mode came from the cache of held locks, which omits wide rows and batches. The transaction now records the hashes of up to 65,536
rows that it locked FOR UPDATE. What is still unknown gives 40001. Foreign key checks are exempt: they return no row, and a long REPEATABLE
READ transaction with a busy parent row would fail at every retry.

## Order of generated values

With CACHE above 1, PostgreSQL's sessions have ranges too, so any order is legal, and the workload is unaffected. With CACHE 1 it is not,
and `FOR UPDATE` followed by an insert with a serial key is a common way to order a row's events.

Validating the speculation first fixes one node. Across nodes the value must also come from a range that was requested under the lock.
That costs two round trips, and such a transaction loses its increments. These details keep the sequence usable:

- A transaction that got its lock by hand-over is not validated. The first version did that, which failed every such hand-over; the
  fault test noticed, because it waits for each fast path.
- A range that directly follows the node's own extends it, so one node leaves no gaps.
- The new range has the size of what was used of the last. Doubling it would discard 65,536 values at each lock.
- Only a command's first value is ordered, because a bulk upsert locks a row between any two values.

## Logins without the log

A node that was cut off accepted a revoked password after 1 s. The first fix still let a superuser in over loopback, for operators. That
is the most valuable password, and such a session can read no table, so the exemption was removed.
