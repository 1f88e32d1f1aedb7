# Leads that have no test

Models that tested the core, the connectors and the operator's tools reported these beside their finds. None is confirmed as a broken promise.

| Lead | Evidence |
|---|---|
| A contended UPDATE of 27,000 rows took 156 s without faults, and a DELETE of 9,000 rows 175 s | No hang. Each row that another transaction has changed costs three sequential requests: an UPDATE of 8,994 rows sent 27,001, and 14 without contention |
| Compute nodes without a fault were fenced in the check of the promises | The checker's proxies were starved: they spent 38.8 of 40 s in the run queue. Without them, no failover failed a transaction |
| One of 30 dumps of a slot's snapshot beside a loop of REINDEX CONCURRENTLY omitted the index, and seven failed | It fits the exception in `remote_reindex_removes_index_from_dump` for a dump that starts after the wait. Not compared with PostgreSQL |
| psycopg pipelines under cancellation sometimes raised "cannot exit pipeline mode while busy" | Seen on 36170240. Not compared with PostgreSQL |
| The query server answers some FULL JOINs with LATERAL that PostgreSQL refuses | 15 of 1,563 generated queries |
| A PL/pgSQL query that waits while rows move from the default partition to a newly attached one misses them | Stock PostgreSQL does too with an uncached plan, but not with a cached one. With PREPARE it was right. The backend pool may explain it |
| The query server answers some invalid groupings, such as `SELECT r, +r ... GROUP BY ROLLUP (+r)` | 8 of 532 statements |
| In a read-only transaction, ALTER SEQUENCE by a role that does not own it gives 42501, and PostgreSQL 25006 | Since f46e8e7d, which checks the owner before PostgreSQL checks the transaction |
| A load that DDL has discarded reports "COPY has read 0" instead of the DDL | Seen on 8722d291. Nothing is loaded |
| `waterline load` refuses DuckDB's Parquet v2 files whose 32-bit deltas overflow | No bug: PyArrow refused the same 24 of 60 files |
| One concurrent program stalled for 40 s at a load average above 200 | Untraced. Afterwards no backend was stuck, and `verify` passed |
| A repeated cutover may fail if a table's owner lacks SELECT | Read, not run |
| A page server opens a log connection for each fetch of a skipped commit's rows, so sustained cache misses could exhaust ephemeral ports | Read, not run |
| With a falsely IMMUTABLE index function that reads its own table, ALTER TYPE leaves an index that `verify` reports, and an unrelated upsert during it gives XX001 | Seen on ca48bc25. Stock PostgreSQL dropped the connection in the second case |
| A configuration file that a node cannot read revokes no token | No bug, by reading `revoke_absent_tokens`; not run. The node cannot know which tokens the file has, and revoking all would turn a missing file into an outage. It keeps the previous values, logs a warning and sets `waterline_config_invalid`, as docs/operations/operations.md says of an invalid file |
| A resumable index build delays the collection of every table's files, which `waterline purge` does not mention | An omission in that message and in docs/internals/tiering.md, which name only pins and scans; read, not run. The job has a lease, which collection must not pass. An idle job ends after `max_purge_delay_seconds` |

## Corrections of the external checker

The checker of the promises that is kept outside this repository needs three, or it reports false violations.

- A register's versions must continue across phases. Otherwise it reports `stale_definition` and `value_returned_twice`.
- A `get_changes` call that cannot advance its slot returns its changes with a warning, and the next call may repeat them.
- A slot is invalidated only at the first truncation after an outage, so the check must wait for that.

With these, seeds 73019, 94117, 94118 and 94119 passed on ca48bc25: 404,000 operations under 156 faults, one run after an upgrade from 39505730 under load. Seed 73019 ran for 120 s
instead of 240, with a timeout of 40 s on bulk statements, so that no bulk UPDATE of it committed; two other runs had no such timeout. It also did not search the current files inside
packs for purged values, which the other three did.

On 8722d291, seed 73019 passed at its full duration (460,550 operations), with its later scenarios repeated without proxies, because starved proxies had fenced nodes.
A model that had not written the code added checks of TI1 to TI7, TI10, TI11, MI1 to MI3, LI1 to LI5, most of SE, and 13 time limits, several only in part. They detected all 51 planted violations.

On aa948e00, at a load average of 95 to 255, no run lost data or answered wrongly:

| Seed | Checks | Operations, faults | Result |
|---|---|---|---|
| 917353 | The added ones, without proxies | 33,328, 48 | Passed. Some time limits held only within the checker's tolerance: a metadata service took over in a median of 2.48 s (promised: 1.8 s), and a kill was detected in 0.16 s (0.1 s) |
| 385919 | Default timeouts and a standby, without proxies | 24,885, 21 | Passed |
| 640271 | Eight scenarios, partly with proxies | 127,792, 54 | **Failed**, and was not rerun: [one 40001 after a restart](../bugs/table_lock_aborts_restarted_node.md), and four violations of the timeout of 150 s by contended bulk statements and a slot's creation that waited for one, while the proxies were starved |

These runs omit restores, five log nodes, and partitions with proxies that were not starved.

On c2728cfa, after one more fix, seed 771203 passed with the default timeouts and a standby, without proxies or bulk statements: 42,181 operations under 31 faults.

## After cd235bc4

| Lead | State |
|---|---|
| `test_page_server_faults_during_evictions_keep_the_promises[True]` timed out once, at a load average near 200, while it waited for its clients to stop. Commits had resumed after every fault | Cause unknown, and the history was not checked. Six runs of the same build passed, three at a time. The recorder now prints the stacks and the running statements at that timeout. New on those clients' paths are the reports' slots, the catalog's read endpoint and hedged reads |
| A report's yield to transactions is not bounded by `waterline.max_report_wait` | On saturated cores, 2.4 s of CPU time took 6 to 13 s |
| The catalog does not limit concurrent reads | 300 stalled reads took 434 MB, and a fold still took 0.4 s |
| A submission that names one large write in many increments makes the leader copy that row each time | From reading. No compute node sends one. Ascending write indexes in `summarize_commit` would exclude it |
| `ALTER INDEX RENAME` leaves the old name in the storage descriptor | Seen while attaching a computed history. No effect on an answer is known |
| A migration keeps a setting that the source has reset between `start` and `cutover` | Stated in the guide |

## After 21c271a2

The `review-of-*.md` entries of these mechanisms list further limits, and [the first run at full size](first-run-at-full-size.md) its own.

| Lead | State |
|---|---|
| A page server that restarts in an outage of the store cannot read cached rows of a file with deletes, because preloaded deletes are only in memory | Read, not run. Delete files of 64 KiB to 4 MiB used to be on its disk |
| A resumed load of a resident table needs space for a second copy, and starts again without it. A declared table that fails blocks the loads of larger ones | Read, not run |
| A paced commit ignores cancellation and `statement_timeout` | Read, not run. Documented |
| First runs of reports and the rows that deltas join are outside the query server's memory pool | A budget of 256 MiB peaked at 279, with 60 of executable |
| The gateway's probe of a marked row's owner also conflicts with a `KeyShare` holder, which an increment passes. Beside such a holder, an increment still waits 1 s for a mark without a lock | Read, not run. The probe only shortens a wait, so no result depends on it |
