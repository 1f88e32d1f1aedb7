# Replicating the catalog as rows

## Problem

Every compute node needs the same PostgreSQL catalog, a new node must get it from storage, and nothing permanent may stay
on one node. The prototype's notes proposed logging each DDL statement with its role and settings and replaying it.

## Options

**Replay statements.** Not built. The prototype had already seen `ADD COLUMN ... DEFAULT now()` store different values on
two servers. Each of these also needs its own rule: CREATE TABLE AS, temporary objects, savepoints, DDL inside functions,
extension scripts, event triggers, and ANALYZE. OIDs diverge, so relations need a map to storage ids. A join costs the
whole history. Any missed rule diverges silently.

**Replicate catalog rows (chosen).** At pre-commit, find the catalog tuples that carry the transaction's id, and commit
them to system tables with the data. Other nodes write the same tuples. The statement runs once, so none of the rules above
exists, statistics travel the same way, and a join costs the size of the catalog. OIDs are leased from the log, so they are
equal everywhere and a table's storage id is its relfilenumber.

It has its own special cases, but they are few and belong to catalogs instead of statements: temporary objects (any row
that names a local OID), updates in place (`pg_class`), local files, and databases. Its cost is that all nodes need the
same built-in OIDs, hence the same PostgreSQL and ICU build. A node checks this when it starts. `initdb` runs without the
`locale` program so that the machine's locales do not shift those OIDs.

Three ways to find the rows were considered: decoding the local WAL (needs a flush and a decoder), per-table counters of the
statistics system (off with `track_counts`), and scanning catalog pages whose LSN is newer than the backend's last capture.
The last depends on nothing optional. DML skips it with two comparisons, because it writes no local WAL.

## The data directory is rebuilt at every start

Keeping it would need an applied-version record in each database, local fsync, and reasoning about a crash between the
storage commit and the local one. Rebuilding takes about 2 s with a small catalog, and makes a restart, an old disk and an
empty disk one path that every test exercises. It is also the repair for any entry that cannot be applied.

## Locks

PostgreSQL has no hook before parse analysis, so a node that learns of a new table only from its read position would
report "relation does not exist" first. Asking the log before every parse would cost each transaction a round trip. Instead
DDL pays: it opens a session on each other node, which takes the same locks and applies the entry before the client sees the
commit. DML takes only local locks.

## What failed

- At first the other nodes wrote the entry only after the storage commit. Two nodes creating one table name then blocked
  the committed entry on an idle transaction, and every query on that node waited until it was terminated. The entry is
  now written, uncommitted, before the storage commit, and a conflict fails the DDL with 40001.
- Files were created and dropped per `pg_class` row. `ALTER COLUMN TYPE` without a rewrite passes an index's file to a new
  OID, so the node failed with "File exists" forever. PostgreSQL's `alter_table` test and a Django migration both hit it. Files are now a set
  difference, and ten failures of one entry rebuild the node.
- A shared lock on the whole table was assumed to stop the writers of a node that DDL could not reach. Inserts into a
  table without a primary key take no lock, so a rewrite could lose them. The commit now carries a precondition that the
  table was not written since the scan began. ALTER SEQUENCE has the same for the state that it copies.
- pgrx 0.18 raises a new error when one crosses a Rust frame, so the utility hook stripped the context, the position and
  custom SQLSTATEs from nearly every DDL error. The regression suite showed it in its first run.
- CREATE INDEX CONCURRENTLY first ran as the plain form, blocking writers for the whole build. Building at a snapshot and
  patching the difference would still block them while the entries are committed. It now keeps PostgreSQL's phases, and
  fills the index in transactions of 1,024 locked rows.
