# Live migration

## Problem

The only way in was `pg_dump`, with writes stopped for a copy of a day or more. A prototype that applied pgoutput one transaction at a time reached 319 a second.
The requirement is a backlog at 60,000 a second, a cutover under 5 s, and each change applied once across any kill.

## Options

The alternatives were reasoned about and not built, so the gains of netting and of lanes were not measured separately.

| Question | Rejected | Chosen |
|---|---|---|
| The source's client | tokio-postgres has no replication protocol and no `sslmode=verify-full`. A second library would read the URL differently from `pg_dump` | `psql`, `pg_dump` and `pg_recvlogical`. The target uses tokio-postgres |
| Draining the slot during the copy | A table in the target: each change would be written twice | Segment files, which `pg_recvlogical` syncs before it confirms |
| A change's identity | Its commit LSN alone: a transaction would have to fit in memory and in the log | The commit LSN and its number in the transaction |
| Updates | Netted upserts violate a second unique index when rows exchange values, and cannot set an identity column | All deletes, then all inserts. RETURNING carries unchanged TOAST values to the new row |
| Parallel apply | Independent lanes: a changed key needs a row of another lane | Lanes commit shares of one batch. The division is deterministic, so a partial batch is completed |
| The snapshot across kills | One for each key range: changed keys and unique indexes span ranges | A detached `psql` exports it. Each table records its snapshot's LSN, so a lost snapshot costs only the unfinished tables |
| A table without a replica identity | Altering the source, which takes an exclusive lock | The report refuses it and prints the statement |
| A rewrite during the copy | Locking all tables for a day: a TRUNCATE would block the application behind it | Each task compares the table's file with its snapshot's |

## Cost

[The guide](../../docs/guide/migration.md#speed) has the rates. The first two runs preceded the forced plans below. With 1,000,000 orders the cluster used about 105 and 130 µs
of CPU for each source transaction in the spool, compaction included. So 12 idle cores would reach at most 90,000 to 115,000 a second. No run had idle cores.
With the backlog in the slot, the WAL sender used 95% of a core and `pg_recvlogical` 90%, so a faster receiver alone would gain little.

## Wrong guesses

- The planner was trusted with the deletes. With 200,000 orders and small batches, page servers used 127 µs for each transaction instead of 25, probably for scans.
  The statistics also date from the copy, so index look-ups are now forced.
- One statement was to delete and insert all rows of a table that had an unchanged TOAST value. A DELETE in a CTE took 0.7 ms for each row on a busy machine, so only the rows with such a value use it.
- The cutover waited without a message behind a lock in the source, in `pg_dump`. It now refuses open writers first.

## Not built

- A table whose snapshot is lost starts again from its first page.
- Materialized views are refreshed during the cutover, and lengthen it.
- The report commits each object by itself. At a load average above 150 it took 60 s for 200 tables, whose cutover took 2 s, and a start with 1,000 tables did not finish in four minutes.
