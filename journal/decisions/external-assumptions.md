# What the code assumes of S3, Iceberg, Parquet, raft-rs and PostgreSQL

**Problem.** Nothing has run against AWS. The local store was written beside its client, so both can share a mistake.

Sources: the source of `object_store` 0.14.3, AWS's reference text for AssumeRole and conditional writes, Unity Catalog's
pull request 1774 on SSE-KMS, and the source of DuckDB's Iceberg extension.

## Mismatches

| Assumption | Fact | Change |
|---|---|---|
| A session policy can list every partition | STS allows 2,048 characters, 30 to 50 partitions | Several sessions, or one for all user tables. The local store enforces the limit |
| `s3:GetObject` suffices to read | A session has only what its policy repeats, and SSE-KMS needs `kms:Decrypt` | Added for AWS roles; not run against AWS |
| Every ARN starts with `arn:aws:` | China and GovCloud have other partitions | Taken from `role_arn`; not run against AWS |
| Credentials outlast the longest scan | The session was silently cut to 12 hours | The configuration is refused |
| A prefix is plain text in a policy | `*`, `?` and `$` are not | The configuration is refused |
| A store that accepts `If-None-Match` honours it | Nothing checked that, and the manifest's fencing depends on it | Tested at each takeover |
| Five retries in 6 s suit every request | The 6 s count from the first attempt, so a part that timed out after 60 s was never retried | 20 retries in 90 s for large uploads |
| Everything under `iceberg/` is Waterline's | Without `object_store.prefix`, a shared bucket may keep other tables there, and they were deleted by age | Only the catalog's own names are deleted |
| An engine uses a credential for its prefix only | DuckDB ignores the prefix of a single one | Every table lists at least two |

Wildcards cannot shorten the list of partitions for a restricted token: their ids are interleaved with those of other tables.

## Iceberg, Parquet and the engines

Sources: `format/spec.md`, the REST OpenAPI file and the Java REST client of Iceberg; `parquet.thrift`; the source of `parquet`,
`arrow-ipc` and `arrow-flight` 60. Reading alone found less than a trial: 15 column types in several files each, with every stored
value as the operand of `=`, `<`, `>` and `<>`, in six engines; then random DDL on partitioned tables, compared with PostgreSQL.

| Assumption | Fact | Change |
|---|---|---|
| Leaving floats out of the Iceberg bounds makes NaN safe | The footer's bounds exclude NaN too, and DuckDB and ClickHouse ignore `nan_count`. `x <> 1` lost the NaN of a chunk of 1 and NaN | Such a chunk has no bounds. Older files keep theirs until they are rewritten |
| A name in a REST path is percent-encoded | The Java client form-encodes it. Trino read table `a+b` for `a b` | `+` is a space if the request has Iceberg's `X-Client-Version`. ClickHouse sends a literal `+` |
| A file written before L has the columns of L | A fold writes its last columns. A restore inside it failed, or showed an undone column's values in the next added column | The restore rewrites that fold's files |
| Partitions are the only rows of another table | Inheritance children and foreign partitions are too. Reports lacked their rows | Such a parent is hidden. A descriptor has one parent, so it cannot express multiple inheritance |
| A partitioned table has its partitions' field ids | One that was attached kept its own, and was refused for good | The ids come from the partitions |
| A slice of an Arrow array is sent as a slice | A view array sends all its buffers with each slice: 108 MB for 16 MB, and quadratic | Results use `large_string` |
| DataFusion's decimal `sum` fails on overflow, as its `+` does | It wraps around | 256 bits above 28 digits |
| Exact decimal literals affect only decimals | DataFusion converts a float beside one to `decimal(30,15)`, so `x > 0.0` lost 1e-20 | The decimal is converted instead |
| Engines match Parquet statistics by field id | Trino before 436 matches them by name, and loses rows when a query reads two columns of which one has the other's former name | Documented. `parquet.ignore-statistics` had no effect in 434. A field id in each Parquet name would work, but would spoil the files for readers by name |

These agree with the specifications: the field ids of manifests and delete files; explicit sequence numbers in `EXISTING` entries,
and position deletes that apply at an equal one; the order of deletes; the binary bounds and JSON defaults of every type; physical
and logical types; bounds that Parquet has truncated, which are too long to be kept or still valid; a version 3 table with version 2
manifests and delete files; listings without paging. No name mapping is needed, because every column has an id.

Wrong guesses: no engine subtracts the deletes of compacted files from `count(*)`, and none misplaces deletes in a file of several
row groups under a filter.

The REST specification has 404 for an unknown warehouse and an unknown `parent`. The catalog returns empty listings, because it
knows databases and schemas only through their tables.

## PostgreSQL

Sources: `tableam.h`, `amapi.h` and `xact.c` of 18, and the contrib modules that ship with it. Each suspicion became a script that
ran on Waterline and on stock PostgreSQL.

| Assumption | Fact | Change |
|---|---|---|
| A scan key has its index column's type | The operand of a composite column can be any record. `ROW(...)` gave wrong rows and crashed the server | Such a key is a filter |
| A type reads back what it prints | The smallest `interval`, a large `timetz` zone and some `jsonpath` and `circle` values do not, which made the row unreadable. `tsquery` and `seg` read back as another value | A text form is verified when it is written. The binary image is the fallback |
| Nothing fails after `XACT_EVENT_PRE_COMMIT` | The ON COMMIT actions of temporary tables run later | They run before the commit |
| Rows in a portal's store are ready to send | They are formatted later, which can fail after an early commit | No early commit if it can |
| A cancellation that is held off during an early commit is dropped afterwards | An expired `statement_timeout` is raised even while the backend reads the next command | Both are cleared when the transaction ends |
| A function is announced in each statement that calls it | PL/pgSQL keeps an expression for the whole transaction, so a repeated statement ran its side effects twice | No further speculation in that transaction |
| An error belongs to the subtransaction that sees it | Starting an exception block checks the enclosing statement. Its handler caught that error and could loop forever | A SQLSTATE that `WHEN OTHERS` does not catch |
| A plan that reads `ctid` runs in one process | Workers number their rows independently | Such a plan starts no workers |
| Only ALTER TABLE and ALTER TYPE of a relation change its columns | So do CREATE OR REPLACE VIEW, DROP ... CASCADE and a change to a parent, which may be foreign. Stored values of the row type became unreadable | The check follows the object access hook, and covers index keys |
| Extensions reach sequences, notifications and locks through SQL | `autoinc`, `tcn` and `pgrowlocks` use the C functions, and so see one node's state. `autoinc` repeated values | They were refused. [The calls are now redirected](library-calls.md) |

## No mismatch found

- S3: a 409 on a conditional put is retried by the library and then resolved by reading. Listings are paged by the library.
  Parts are equal and within the limits. The library detects an error inside a 200 reply to CompleteMultipartUpload.
- raft-rs, by reading `raft.rs` and `raft_log.rs` of 0.7.0: the order of writes, messages and persistence reports; temporary storage
  errors; snapshots; membership changes at apply time; leader transfer; pre-vote.
- PostgreSQL: about 60 statements aimed at the access-method entries that are left out crashed nothing. A refused
  `CREATE INDEX CONCURRENTLY` left an index that blocked VACUUM FULL, and extensions that read pages, such as `amcheck`,
  reported XX001.

## Left

- Only permanent keys work. Instance roles would need a credential provider, and role chaining limits a vended session to
  one hour, which is less than the default `max_scan_seconds`.
- Iceberg engines verify no checksum of a column file. The `parquet` crate has no option for zstd frame checksums or page CRCs,
  so each page would have to be framed again after encoding. Page headers, the footer and the Avro manifests would stay uncovered.
  The local store checks its blocks instead.
- Each table's files share one prefix, so a sudden rate of cold reads can be throttled until S3 has repartitioned it.
- A NaN in a float array loses its sign.
