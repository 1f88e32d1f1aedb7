# Comparing with stock PostgreSQL

## Problem

The first comparison of the regression suite diffed `pg_regress` output. 1,024 statements differed only because an earlier one
had been refused, and 468 more were left as "other", too many to examine. The differential test compared with temporary heap
tables in the same server, under the extension's own hooks.

## Options

| Option | Result |
|---|---|
| Recognize follow-on errors by their messages | The first attempt. It cannot tell a missing index from a missing row. |
| Send each statement to both servers at once | Not built: `psql` puts OIDs from one reply into its next query. |
| Record Waterline's run at a proxy, then make the refused statements fail on the stock server (chosen) | 276 statements were left, few enough to read one by one. |

## What it found

- **A rule's action ran more than once.** The only symptom was a notice printed three times, first taken for a filter that is
  evaluated ahead. Speculation runs a copy of the executor, and PostgreSQL finishes the original, which runs every
  ModifyTable node that sets no command tag.
- A failed CREATE INDEX CONCURRENTLY left writers maintaining the index, so the offending row could not be deleted. A dry run
  before the index is ready would need space for all entries. Instead a new transaction withdraws the index after the error.
- REINDEX and DROP INDEX with CONCURRENTLY ran as the blocking forms. They now keep PostgreSQL's phases, and wait for other
  nodes' transactions without queueing for a lock. Copying a primary key that way was written and then dropped: after the
  swap, a planned query would read the old key as an empty secondary index.

VACUUM FULL of `pg_class` on one node failed another node's DDL with 40001 in all four runs, and in the last its own session was
terminated. It holds an exclusive lock on a catalog that the other node's entry must write. That is not fixed.

Reading the code for what the text form depends on found arrays and composites that became unreadable after a NOT VALID
domain constraint or a rename.

## The differential test

It now uses a real stock server. With foreign keys, triggers, partitions and DDL inside transactions it found:

- a deferrable unique constraint that queued an event for every row, which blocks DDL in the same transaction;
- REINDEX of a primary key copying the table under deferred triggers (XX000 at COMMIT);
- ADD PRIMARY KEY reporting nulls as duplicates;
- a canceled automatic ANALYZE that skipped the other nodes and still committed, failing their DDL with 40001;
- the Iceberg catalog refusing a partitioned table after ADD COLUMN with a default. The parent has no stored default, so it
  now takes its partitions'. Partitions created after DROP COLUMN had other field ids, and now take the root's.

Four failures were the test's own. Which error a statement reports, or whether it fails, can depend on the plan in PostgreSQL
too: a cursor that has an index open, a foreign key's cast that only a custom plan evaluates, the order of two errors in a
type change, and PostgreSQL's own XX000 for a type change under a foreign key on an array or an enum.

## Statistics

On 36 compute nodes every node analyzed each table by itself, and each of those commits advanced the schema position, which
failed all speculations and once paused all backends for 2.15 s. Applying statistics only in the background was rejected: an
entry that is committed without the other nodes' locks can block on their DDL. They are still applied before the commit
returns, but no longer advance the position. Applying them restarts a node's count of changed rows.

ANALYZE's row limit fell from 20 million to 1 million. On an evicted table of 3 million rows, the sample took about 980 GETs and
70 MB, and a whole scan about 340 GETs and 44 MB (one run each, with compactions running). So sampling costs more at that size,
but its 64 runs do not grow with the table. Both found the same distinct counts. The effect on the main job was not measured
by itself.
