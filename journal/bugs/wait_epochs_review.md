# Independent test of wait epochs and provisional locks

A model that did not write [wait epochs](../decisions/wait-epochs.md) read them, and ran 55 interleavings on stock PostgreSQL 18 and on a development build of 5f0a425.
Cases with one waiter ran with the holder on the same node and on another. The machine was busy. The causes come from reading; no earlier commit was run.

## Findings

Each has a test `test_NAME.py`. In most, the holder changes a price from 10 to 11 during the wait.

| Name | PostgreSQL | Waterline | Likely cause |
|---|---|---|---|
| `create_table_as_mixes_snapshots` | None of the holder's changes | Its change to one of two tables | During DDL, `resolve_for_scan` reads any table that is locked in SHARE mode or above at the newest position. |
| `insert_check_follows_table_wait` | 23505 at once | Waits, and inserts once the holder has deleted the duplicate | Nothing runs the pending checks before a table lock's wait. `waterline.enable_deferred_checks = off` does not help. |
| `utility_query_reads_after_wait` | 10 | 11 | Not established. The wait is in the rewriting or planning of the utility statement's query, after PostgreSQL has taken its snapshot. |
| `deferred_trigger_reads_after_wait` | 10 | 11 | No `SnapshotScope` covers the trigger's expression at COMMIT. |
| `queued_function_takes_late_snapshot` | 10 for all 20 clients | 10 for 8, 11 for 12 | The queue's position applies only to the first epoch, and the function's statements have later ones. `waterline.enable_speculation = off` avoids it. |
| `folded_function_reads_after_wait` | 10 | 11 | A wait during planning gets no position. Filed as `other`, because the function's IMMUTABLE is false. |
| `rerun_restarts_lock_timeout` | 500 to 501 ms | 608 to 658 ms | The second attempt starts a new timer. The design lists this cost. |

Only the first stores a state that never existed. The other results with 11 equal a later start of the statement. The 12 queued clients show as `WaterlineGateway`, not as `Lock`.

Two variants have no test of their own. REFRESH behind a reader of the materialized view gives 11 if that reader is on the same node, and 10 otherwise.
The holder of a table lock can insert a key that the waiting function has already inserted, and the function then gets 23505.

## Fixes

| Findings | Cause | Fix | Cost |
|---|---|---|---|
| `utility_query_`, `deferred_trigger_` and `folded_function_reads_after_wait` | `SnapshotScope` listed the code that has a snapshot, and missed three cases. | It is deleted. The reporter reads `PGPROC.xmin`, which PostgreSQL sets for any snapshot. REFRESH, ALTER TABLE and ALTER DOMAIN take a position first, because they also wait on other nodes. | A wait during parsing also shows up to 0.1 s late. One position for each of those statements. |
| `create_table_as_mixes_snapshots` | The newest position went to every snapshot but one kind. | It goes only to `GetLatestSnapshot` and to snapshots without MVCC, which is what validating DDL uses. | None |
| `insert_check_follows_table_wait`, `rerun_restarts_lock_timeout` | A sleeping backend could only be canceled. | The reporter interrupts it, and it validates and checks inside the wait (`pg/interrupt_hook.rs`). The SIGINT is deleted. | None for a wait under 0.1 s. A failed validation still runs the batch again, with a new `lock_timeout`. |
| `queued_function_takes_late_snapshot` | The position went to one epoch. | It goes to every epoch before the attempt's first lock or write. The wait shows as `Lock` once it has the position. | After a stall, each queued call that reads before its lock runs once without speculating. |

Rejected without building:

- **Checking inserts before each nested statement** costs a function one round trip for each insert. Doing so only while a strong lock exists misses a lock that follows the insert.
- **Running the checks in a signal handler.** `ProcSleep` calls `CHECK_FOR_INTERRUPTS`, where a memory context's reset callback gives a synchronous call that may raise an error.
- **The queue's position for statements after an earlier lock.** The batch gives up that lock in the queue, so those statements would miss the commits of its holders meanwhile.
  Such a batch does not show as `Lock`, and equals one that was delayed before its first lock. Giving it a backend at each stall would start hundreds of backends during a failover.

The queue's test counted `WaterlineGateway` as a wait for the row, although that also covers a batch that has not begun. It now waits for 20 `Lock` waits, as on PostgreSQL.

## What held

- **A table lock's wait** in COPY TO, EXECUTE, EXPLAIN ANALYZE, CALL arguments, DO, partition routing, `nextval`, `pg_relation_size` and a pipeline.
  Also CREATE TABLE AS and DECLARE that name the table itself, and CREATE TABLE AS and REFRESH whose function waits to read a table.
- **The gateway's queue,** with 20 clients: an UPDATE as the second statement of a message or pipeline, a read before or after it, a pipelined block, a statement trigger, and functions in RETURNING.
- **A pending insert check** before a row's wait, or before the next statement of a message. A deferred trigger's wait for a row.
- **The reporter's SIGINT** against a cancel request, `statement_timeout` and `lock_timeout` after 95 to 230 ms: 120 runs of each gave the expected error and message, and the next statement succeeded.
  Against a grant after 90 to 220 ms: of 300 increments, 215 succeeded and were applied once. The other 85 got 55P03, because the sessions still had those `lock_timeout` values.
- **Waits of 20 ms.** After a table lock's wait, the earlier read and the caller's snapshot were kept. After a row's wait a stable function read 11, where PostgreSQL reads 10.
  That is documented: an unlisted wait counts as a later start.
- **A rewrite during the wait,** after the snapshot had read another table, gave 40001. PostgreSQL shows the table as empty.
- **Provisional locks.** For 25 s, six clients on two nodes ran overlapping range updates, join updates and SKIP LOCKED workers on 3,000 rows, and rolled back 40% of their savepoints.
  110 transactions committed 41,680 increments, and every row had its expected count. 17 got 40P01, as did 9 of 31 on PostgreSQL in 5 s. No fault was injected.
