# Review of the change feed

| Tried | Result |
|---|---|
| A load, a DELETE and an INSERT of 140,000 rows | [Shared positions](../bugs/changes-of-a-large-transaction-share-a-position.md), fixed |
| A publication and a slot created beside six writers on two nodes, 30 times | Each row was in the snapshot or in the feed, once |
| ALTER PUBLICATION inside another session's block, and it and slot creation with the writer's node paused | No missing row |
| A hot row with increments, RETURNING, upserts, blocks, savepoints and exception handlers | Every intermediate value, in order |
| `waterline migrate` of 400,000 rows into a published database | Expected counts. An update arrives as a delete and an insert, and FOR ALL TABLES also sends the tables of `waterline_migration` |
| Concurrent index builds beside updates; a load whose CHECK writes another table | 44 of 44 updates; 0A000 |
| A role without REPLICATION | 42501 from the commands and slot functions tried, but it can open a replication connection |

Found by reading: [the sender's temporary files](../bugs/feed_files_exceed_disk_budget.md), fixed.
Not tried: a consumer's restart inside a large transaction, and the latency of orders beside an abandoned slot.
