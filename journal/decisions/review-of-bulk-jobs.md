# Review of bulk jobs

## The default threshold

It was 64 MB. Rows that commit as files are cold, so a million reference orders, or an index on them, were read from the object store although the page servers
had room. The reference load and four tests turned the path off. The default is now a quarter of the log's budget, and they need no setting.
It is at most 4 GiB: with a log of 100 GiB and the default transcoder, a load of 12 to 25 GiB would have exceeded the limit on intents.

`test_a_very_large_record_commits_unless_it_exceeds_the_budget` still turns the path off. Its rows exceed a quarter of its log, and as files they would not be large records.

## The missing file in `verify`

See `journal/bugs/verify_reports_collected_file.md`. The test that kills each storage role no longer compacts first.

## Tried without finding a defect

| Area | Cases |
|---|---|
| A duplicate key in two tasks | `numeric`, `jsonb`, `interval` and array keys, NULLS NOT DISTINCT, INCLUDE, a default, a partition, a replaced primary key, one from USING INDEX |
| DDL on another node between the last task and the commit | A foreign key, NOT NULL, a concurrent unique index, a trigger, a domain's check, TRUNCATE, attaching the table or its parent, a new sibling of a default partition. Each ends the job |
| An open transaction at the commit | LOCK TABLE, CREATE INDEX, ADD CHECK and an insert make the load wait. A REPEATABLE READ transaction from before it gets 23505, and its index or rewrite has all rows |
| No transcoder at the commit | Reads, reports and writes of the table wait and are then right, also across a page server's restart. Other tables do not wait |
| Restores | At the commit's LSN, just before it, and with an open job, which can then be loaded again |
| Cancellation after the first staged file | No row is visible, and folds continue |
| 127 cycles of deleting all rows and loading the same keys | Right on both engines, with evictions, page server kills and a resident table |
| Others, with a threshold of 0 | A row of 77 MB, no columns, materialized views, REINDEX CONCURRENTLY, VACUUM FULL, DROP and TRUNCATE in the loading transaction |
| Random unique keys | 100,000 rows with two UUID keys, in about 360 tasks |

## Open

By reading: a commit waits for room without a timeout while the watermark advances and the log stays above 31% of its budget. If it has DDL, other DDL waits for it.
