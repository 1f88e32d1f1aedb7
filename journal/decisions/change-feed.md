# The change feed

## Problem

Nothing could follow Waterline's changes: no Kafka feed, and no way back to PostgreSQL without stopping writes. A commit record has the last
version of each key, sorted by table and key. That is not enough for pgoutput:

- A subscriber with a second unique index fails unless it gets the operations in their order.
- A changed key looks like a delete and an insert, and TRUNCATE like a table rewrite.
- A delete has only its storage key, which is a sort key or a generated id. Old rows are not logged.
- The catalog has changed by the time a consumer reads, sometimes within the transaction.

## Options

The rejected ones were reasoned about and not built.

| Question | Rejected | Chosen |
|---|---|---|
| Order, old keys, TRUNCATE | Deriving them from the writes, with reads at the previous position: the order is lost, and each delete costs a read. Logging pgoutput's bytes: every row twice, and an increment's row is unknown until the leader rebases it | The writer of a published table adds a change list, which refers to its writes by key |
| The list of a large transaction | A new record type, which needs its own idempotence, admission and restart position | A field of the intent record. The list comes first, so a reader stores no intents of other transactions |
| The catalog of a change | Reading the catalog at the commit's position: wrong for DDL inside the transaction, and a slot would hold back garbage collection. A description in each commit: hundreds of bytes | Immutable descriptions, keyed by their hash. They are never deleted: one small row for each distinct definition |
| Who encodes | The gateway, which lacks output functions, encodings and row filters. PostgreSQL's own pgoutput, which needs historic catalog snapshots | A dedicated backend. The gateway wraps each replication command in a SET statement, and PostgreSQL's grammar parses it |
| A transaction that wrote before CREATE PUBLICATION | SHARE locks in the publication's DDL, which block orders and deadlock with them | A new slot waits for the current writers, as in PostgreSQL |
| A slot's exclusive use | A lock at a page server, which would keep its shard from draining | An owner in the control state |
| Bulk jobs | Decoding the file blocks, which leave the log long before the commit | The table was empty, so the feed scans it at the commit's position. A single statement's table may have concurrent inserts, so it takes the path through the log |
| A slow consumer | Archiving the log in the object store, which writes each change twice | The quarter of the log's budget that slow readers already had |

## Cost

`python -m bench.change_feed --duration 12`: the standard mix from 512 pgbench clients, with two compute nodes, all tables published and
`pg_recvlogical` as the consumer. Development build, on 12 cores of a machine that was also compiling. The load was offered 40,000
transactions per second, and those cores could not run that many.

| Three runs | |
|---|---|
| Load, transactions per second | 24,700, 20,700, 26,300 |
| Lag from the commit's timestamp, p99 and maximum in ms | 36 and 56, 37 and 53, 35 and 61 |
| Reading the same transactions as a backlog, per second | 142,000, 152,000, 145,000 |
| CPU µs for each transaction, all nodes | 333, 385, 307. Without a publication 308, 268, 311, and on the previous build 247, 302, 258 |
| Stored log bytes for each transaction | 208 to 210, against 185 to 187 without a publication |

The backlog's rate is that of one backend, one `pg_recvlogical` and the benchmark's reader together; which of them limits it was not
measured. Without a publication, a write pays for one comparison of catalog versions, a commit for one pass over its table ids, and an intent for one byte.
The CPU figures do not show that this is free: their ranges overlap, and the two builds were compiled in different directories, this one incrementally.

Debezium 3.7.1's embedded engine took its snapshot under load and converged after a kill of each role, three of which fell within its reconnection after the first. That run is not in the repository.

## Wrong guesses

- The stored text of a user-defined type was assumed to be its output. A `regclass` inside a composite is stored as an OID, so the feed
  parses such a value again while its type exists.

## Not built

- A slot that lags by more than a quarter of the log's budget cannot continue from the column files, which lack the order of changes.
- `pg_stat_replication`, and a warning before a slot reaches its limit.
- The simulator runs no slots. Unit tests cover their rules and the restart position.
