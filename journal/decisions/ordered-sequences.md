# Sequences that ascend across the cluster

## Problem

With [a range for each node](sequence-ranges.md), a default `serial` gave 51, 64, 52 on two nodes, so a consumer of `WHERE id > last` missed rows.
Six fixes had each renewed the range after one more kind of lock, and [foreign key checks](../bugs/implicit_lock_keeps_sequence_range.md) were still open.

## Options

| Option | Result |
|---|---|
| A log record for each request | Not built. Each insert would wait for two syncs |
| A lease that moves between compute nodes | Not built. Free with one writing node, but a paused holder blocks the others or needs a clock |
| A counter in the leader's memory, reserved in the log (chosen) | One round trip without a sync. The term is confirmed in parallel, as for a read position |

## Details that mattered

- **Bulk statements** take doubling ranges and return the rest. A return names its grant, not a value: a retried return could otherwise
  give back values that another session had taken since.
- **A failed speculation cannot keep its values.** Its next attempt may read a row with a greater id. It returns them, and gets the same ones if nobody
  came between.
- **Deferred locks** are taken before the request, and the speculation continues. Ending it had caused `ended_speculation_overflows_row_queue`.
- **Pending duplicate checks** run before the request too. An insert can wait like any other lock, and undoing the calls after a duplicate then never
  crosses a grant. The price is that a bulk load no longer checks keys in the background.

## What failed

- Ranges of up to 16,384 values that ended after 10 ms. On a busy machine four concurrent loads of 125,000 rows used 734,799 values. With 4,000 values and 25 ms,
  changed together, they use 503,097 to 509,291.
- Sharing a range between a function's statements after 16 calls. One bulk statement then let the next one take a value before an insert's wait had ended.
  The threshold now counts statements.

## Cost

Development builds, one compute node, on a machine with a load average of about 60 on 32 cores. Old and new ran alternately, three times each. The counts
are dependable and the times are not. A request is one from a backend to its gateway, without the commit.

| Load | Requests before | Requests after | Messages to the leader | Before | After |
|---|---|---|---|---|---|
| 2,000 single inserts, 1 client | 112-211 | 2,098-2,128 | 2,000 | 253, 473, 429 a second | 358, 426, 331 |
| 32,000 single inserts, 64 clients | 94-118 | about 32,100 | 6,610-7,988 | 8,694, 11,987, 13,345 a second | 5,916, 7,021, 6,639 |
| 300 VALUES lists of 100 rows | about 370 | about 630 | 300 | 288, 263, 263 a second | 254, 173, 276 |
| INSERT ... SELECT, 500,000 rows | about 224 | about 318 | 139 | 1.11, 0.99, 1.12 s | 1.36, 1.57, 1.40 s |
| COPY, 500,000 rows | about 200 | about 300 | 139 | 1.10, 0.83, 1.15 s | 1.23, 1.35, 1.04 s |
| Upsert, 5,000 rows | about 5,100 | 5,347-5,689 | 154-303 | 3.08, 1.95, 3.35 s | 1.65, 3.96, 2.35 s |
| Order workload, 16,000 transactions, 32 clients. It has CACHE 100 | 11,117-11,333 | 10,897-11,140 | 0 | 1,478, 5,196, 4,649 a second | 4,676, 5,421, 3,340 |
| The same again with CACHE 1, and a warm row cache | 5,051-5,282 | 14,830-15,031 | 5,685-6,216 | 1,996, 4,935, 5,285 a second | 3,320, 4,976, 2,853 |

The 2,000 single inserts made about 2,020 log entries both before and after. An insert with CACHE 1 also loses its key reservation, so its commit
checks the key at the lock owner: it takes three round trips instead of one.

## Independent test

On a development build of 5f0a425, 24 interleavings of two sessions ran on two compute nodes and on stock PostgreSQL. Three faults were found, and are [fixed](#ranges-and-duplicate-checks). All came from
the ranges of bulk statements.

| Case | PostgreSQL | Waterline | Cause | Test |
|---|---|---|---|---|
| A function calls `nextval` 21 times, waits on a unique key, and calls it again. A VALUES list behaves alike | Holder 22, waiter 23 | Holder 23, waiter 22 | `HeldRange::is_usable` ignores pending duplicate checks, so the call runs before the wait | `test_sequence_value_precedes_unique_wait.py` |
| `last_value` during and after a statement that takes 6 values | 6, 6 | 9, 6 | The leader reports the end of the range, and the return lowers it | `test_unused_sequence_range_is_visible.py` |
| `nextval` with MAXVALUE 5, beside a five-row INSERT that has used one value | 2 | 2200H, or 1 with CYCLE | A range may include all remaining values | The same |

What held:

- **Faults under load.** Six clients mixed single calls, bulk statements, inserts that fail on a duplicate key and updates of a hot row, beside 21 changes
  of INCREMENT. The leader was killed three times and paused three times, each compute node was killed once, and all log nodes were killed together once.
  21,077 statements returned 395,084 values. None was a duplicate, or less than a value returned before its statement began.
- **Other waits after 21 calls.** A value after a wait in UPDATE or ON CONFLICT DO NOTHING exceeded the holder's.
- **Returned values.** A value taken after a duplicate key reached neither an exception handler's variable nor a NOTICE.
- **`setval` during another node's blocked bulk statement**, also to exactly the end of its range, gave PostgreSQL's values. So did ALTER SEQUENCE with a
  waiting `nextval`, committed or rolled back. Changes of CACHE and SET UNLOGGED kept the order.

Not tried: network partitions, `setval` and CYCLE during faults, COPY, and cursors.

## Ranges and duplicate checks

A value from a held range preceded the wait of an earlier row's deferred duplicate check.

| Option | Result |
|---|---|
| Run the pending checks before every value | Exact, but a round trip for each row of every table with a `serial` key |
| Take values early, and fail or repeat the statement if a check has waited | Not enough: a holder that ends before the check is sent causes no wait. It would also fail ordinary loads with 40001 |
| Run the checks first unless the key is generated, and lock an INSERT's other keys ahead (chosen) | Exact for the keys that transactions share. Only a wait on a generated key needs 40001, and only if the sequence has advanced |

To lock ahead, the input runs while `nextval` returns null, and those columns are evaluated again when the executor asks for the row. That needs no change
of the plan. COPY needs nothing: PostgreSQL itself takes the values of up to 1,000 buffered rows before it inserts them. A loop of single-row inserts with
a `serial` column and another unique key now takes a round trip for each row.

Two changes in the leader fix the other faults. A read of the counters makes all earlier grants final, so `last_value` never decreases; the price is a
gap. A grant has at most a sixteenth of the remaining values, and one value once fewer than 32 remain.
