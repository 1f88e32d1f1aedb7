# Review of the catalog's S3 endpoint

A model that did not write [the endpoint](analytics-credentials.md) read it, and tried it on small clusters of an unoptimized build.

| Tried | Result |
|---|---|
| Ten ways to drop a column: in the primary key, by `DROP DOMAIN CASCADE`, with a default, before the fold, before an update, of types with a second encoding, in a partition before `ATTACH`, and added again | No object that the credentials read held a value, also not in `_key` or `_exceptional` |
| A partitioned table with a partition outside the grant, under the prefix `a b/é+%20x`, on three store nodes | DuckDB, PyIceberg, Polars and ClickHouse had the expected counts |
| `DETACH`, a rename, a purge and a restart of the metadata node, between two scans of a loaded table | DuckDB and PyIceberg had the same count as before |
| The second metadata node after the first was killed; two pins, one inside a fold, of a table and its partition in one DuckDB query | The expected counts |
| Table names with quotes, slashes, `#`, `%` and non-ASCII letters; DuckDB and ClickHouse with TLS | Held |
| 300 stalled reads of an 8.6 MB file | A fold took 0.4 s. One read finished after 13 s of stalling, and one after a restart of the store. The node grew by 434 MB; the number of reads has no limit |
| Ranges and conditions | [A range beyond the file was an outage](../bugs/catalog_reports_invalid_range_as_outage.md) |
| Reading the index | [Expired snapshots stayed in memory](../bugs/catalog_keeps_expired_snapshots.md) |
| The settings that b3081022 prints, through an upgrade and a rollback without TLS | DuckDB, PyIceberg and Polars kept working, as did a table loaded before. ClickHouse got 403 from the moment that its metadata node was replaced, so the upgrade step now says when to take it |

The guide said that a user with grants reads no dropped column. A grant includes the retained positions before the drop, and the guide now says so.

**Not tried:** Trino, a load balancer, and a scan of 30 minutes.
