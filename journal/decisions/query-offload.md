# Sending large queries from PostgreSQL to a query server

## Problem

Analysts' tools speak PostgreSQL. On 3 million orders the five reports took 25.8 s there, 0.53 s on the query server and 0.92 s in DuckDB. The query server has no
views, grants or row security.

## Options

| Option | Outcome |
|---|---|
| Views, roles and the wire protocol in the query server | Not built: a second catalog and a second implementation of privileges |
| Custom paths for each scan, join and aggregate, as a foreign data wrapper has | Not built. It could send part of a statement, but each path needs a local alternative, because own writes and outages are known only at execution |
| Translating the finished plan | Not built: it has already chosen indexes, partial aggregates and nested loops |
| **One custom scan above the ordinary plan, with SQL from the rewritten query** | Chosen. Locks, privileges, plan invalidation and the fallback are PostgreSQL's own. The query server's binder was already compared with PostgreSQL |

Decisions within it:

- **The whole result precedes the first row.** Any failure can then fall back, and errors need no mapping to SQLSTATEs: the local plan raises them. That also keeps
  a value that row security hides out of error messages. A failing statement costs both executions.
- **PostgreSQL evaluates what reads no row**, in a subtransaction, since the local plan might never reach a failing expression. Policies on `current_user` and
  `current_setting` therefore need nothing from the query server.
- **Tables go by id**, with the partitions of the plan. A renamed schema or a concurrent attach cannot change what is read.
- **The threshold is in rows of analyzed tables.** A cost threshold would send joins of tiny new tables, for which the planner assumes 100,000 rows.
- **The gateway holds the connections.** Backends get no secret, TLS or threads, and one failure marks a server as down for all of them.

## What failed

- The first split of the select list walked into a `CaseWhen`, which PostgreSQL's walker rejects. The generator's first seed found it in 9 of 594 statements.
- A health check of the log alone was too weak. In an outage of the object store, a large query on resident rows would wait for the query server's 30 s of retries.
  A statement that runs for over a second now probes both, once a second.
- `WHERE CURRENT OF` cannot see through a custom scan, so a cursor on a plain scan drops it.

## Figures

A development build on a 32-core machine with a load average above 100, so only the ratios mean anything. `cargo xtask bench-reports --orders 2000000`, medians of
five alternating runs, with the range:

| ms | 1 | 2 | 3 | 4 | 5 | Sum |
|---|---|---|---|---|---|---|
| psql, offloaded | 216 (181-294) | 74 (66-99) | 1,444 (1,290-1,927) | 145 (135-158) | 139 (106-187) | 2,019 |
| DuckDB | 707 (564-959) | 120 (45-214) | 2,783 (2,283-3,388) | 259 (234-481) | 257 (159-382) | 4,126 |

Five seeds of the generator found no difference in 2,130 offloaded statements and 50 errors; 760 others stayed local.

A short `SELECT` pays one copy of its query tree when it is planned, and nothing when it is executed. Over 600 alternating plans, the medians with and without were 37 and 36 µs for a read by key,
and 130 and 126 µs for a join. A shortcut that skipped the copy for reads by key was dropped for that reason.

## Tried without a clear gain

Report 3 is 70% of the sum, and its partitioned hash join is its largest operator. Raising DataFusion's `hash_join_single_partition_threshold` to an eighth of the memory
pool builds one shared table instead. In three alternating rounds:

| ms | Partitioned | Shared |
|---|---|---|
| Report 3 | 1,575, 1,287, 1,217 | 1,004, 1,782, 1,026 |
| Its CPU on the query server | 2,835, 2,192, 2,735 | 1,848, 2,440, 2,188 |
| The same tables joined on sparse keys | 354, 399, 319 | 400, 553, 419 |

It was not kept: the gain is within the noise, and sparse keys lose, probably because one thread builds the table. It needs the range of the keys in the scan's
statistics, so that only dense keys take it, and an idle machine.
