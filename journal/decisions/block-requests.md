# Requests and planning in blocks, sysbench and TPC-C

**Problem.** The interactive form ran at 1.2 times the peer, and no faster prepared than unprepared. TPC-C ran at 0.3 and sysbench at 0.25.

**Method.** Development builds, one compute node, 12 cores, three alternating runs of 4 s after a warm-up of 3 s from a restart. The machine's load average was 100 to 170, and the rates of one build
varied up to sixfold. Request counts are therefore the evidence, and CPU times are given beside the client's. There were no hardware counters.

## Each change by itself

| Change | Measure | Before | After |
|---|---|---|---|
| Short ranges as points | sysbench: requests that block a backend | 6.8, 6.5, 6.8 | 0.4, 1.1, 2.0, and 0.1 after 12 s |
| | Page servers' CPU µs | 1,580, 1,555, 1,623 | 391, 590, 835 |
| | All servers' CPU time over the client's | 2.4, 3.3, 2.9 | 2.6, 2.9, 2.6 |
| | Transactions a second | 412, 723, 597 | 1,246, 845, 570 |
| A lock request with insert checks restarts the count of cache misses | Requests of a new order, with a cold cache | 26.7 | 18.7 |
| Lookahead for a key prefix in a WITH query | Requests of a delivery | 155 | 72 |
| Both | Requests in the TPC-C mix | 19.0, 18.0, 20.5 | 11.5, 14.3, 14.1 |
| | Transactions a second | 699, 972, 751 | 1,132, 623, 597 |
| A Parse keeps the earlier plan | Interactive form, the second second of a run | 487, 778 | 1,179, 987 |
| The gateway builds the reply to BEGIN | Not timed | | |

No gain in rate is shown beyond the noise.

**Short ranges.** Expanding every short range would read all columns of cold rows, by key. Using the cache only when it has the whole range would never fill it. So a range is expanded once one of its rows is cached.

**BEGIN.** The gateway had two mechanisms: it repeated a backend's reply to the same bytes, and built a reply when it was overloaded. The second now serves both, with a flag from the session's last completion.

## Why prepared statements were no faster

`pgbench` prepares each statement of each client at its first use, and blocks its thread for the reply. With 256 clients a release build reached its rate after 6 s prepared, and after 2 s unprepared. Both then ran at
5,500 to 6,700 a second. So runs of 5 s understate the prepared form, and the statement cache leaves little for it to gain.

The guess was that planning made that slow, because each Parse replaced the backend's generic plan and executor. Keeping them did not remove the slow start, which is a chain of round trips,
so that change was [reverted](review-of-block-requests.md).
The gateway could answer a known Parse, but it would need a read position for the catalog and the statement's table locks, so it would still wait. That was not built.

## What remains

**The interactive form.** In a steady run of a release build the gateway's loops, the backends, `pgbench` and the log had samples in the ratio 32 : 29 : 28 : 11. No function of a backend has 3%. A third of the gateway's
share is one kernel function that follows a wake-up, and 8% is `memmove`. This agrees with the roofline of [block round trips](block-round-trips.md).

**An IMMUTABLE function discards the backend's plans.** TPC-C's `build_last_name` is one, so its backends still parse and compile in a steady run.
Declaring it and its callee STABLE, as an experiment, took the backends from 2,737 and 2,615 µs a transaction to 1,664 and 1,602. The benchmark is unchanged.
A fix must tell a call that PostgreSQL folds into a cache from one at run time. Limiting it to calls inside the planner is not enough: domain constraints and PL/pgSQL's casts are folded outside it. A mistake would show one session another's setting.

**A range scan ends a speculation.** So 60% of TPC-C's payments, which find their customer by name, lock their warehouse exclusively instead of incrementing it.

Blocks with REPEATABLE READ or a partitioned table still keep their backends.

**Open blocks.** 5,000 blocks that had each updated and inserted a row needed 24 PostgreSQL processes, the background ones included.

**An ORM.** The checkout of `bench/suites` through SQLAlchemy and psycopg, with 16 client processes on the same 12 cores, ran at 380, 409 and 429 a second against the peer's 975, 998 and 968, with medians of 38 and 15 ms.
That was a development build at a load average of 150, where each of its round trips waits for a core.
