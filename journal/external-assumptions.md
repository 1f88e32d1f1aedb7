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
| An engine uses a credential for its prefix only | DuckDB ignores the prefix of a single one | Every table lists at least two |

Wildcards cannot shorten the list of partitions for a restricted token: their ids are interleaved with those of other tables.

## No mismatch found

- S3: a 409 on a conditional put is retried by the library and then resolved by reading. Listings are paged by the library.
  Parts are equal and within the limits. The library detects an error inside a 200 reply to CompleteMultipartUpload.
- Iceberg and Parquet: field ids, sequence numbers, bounds, the order of position deletes, and statistics of exceptional
  values. This was a reading of the code, not a comparison with the specifications line by line.
- raft-rs: the order of writes and messages, and temporary storage errors. Also a reading of the calling code only.
- PostgreSQL: about 60 statements aimed at the access-method entries that are left out crashed nothing. A refused
  `CREATE INDEX CONCURRENTLY` left an index that blocked VACUUM FULL, and extensions that read pages, such as `amcheck`,
  reported XX001.

## Left

- Only permanent keys work. Instance roles would need a credential provider, and role chaining limits a vended session to
  one hour, which is less than the default `max_scan_seconds`.
- Each table's files share one prefix, so a sudden rate of cold reads can be throttled until S3 has repartitioned it.
