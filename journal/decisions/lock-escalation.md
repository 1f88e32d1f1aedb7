# Lock escalation

## Problem

A transaction of 10 million rows must not hold 10 million lock-table entries, at about 200 bytes each.

## Options

| Option | Memory for 10 million keys | Fault |
|---|---|---|
| One range lock for each table and mode | Constant | Two bulk loads with interleaved identity values, or any random keys, block each other's ranges and deadlock. PostgreSQL runs them in parallel. |
| Range and 32-bit fingerprints | 50 MB | One probe in 400 is a false conflict, so a concurrent load of thousands of rows still deadlocks. |
| Range and 64-bit hashes | 100 to 200 MB | Grows without bound. |
| **Range and 64-bit hashes up to a share of the budget, then the range alone** | At most 1/16 of the budget | Only beyond 6.4 million keys on one server, by default. |

The sizes are computed, not measured.

An escalated lock only excludes others. Its owner still requests every row, because it needs the row's version anyway, and
is checked against existing row locks then. So escalation never has to wait or fail, and can run inside the request that
crosses the threshold.

## Queue order

A strictly fair queue, in which a compatible request waits behind an incompatible waiter, was rejected. It makes
`FOR KEY SHARE NOWAIT` fail, and foreign-key checks deadlock, where PostgreSQL grants the lock at once.
