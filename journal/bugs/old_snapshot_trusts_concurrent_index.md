# An old snapshot's plan relied on a new unique index

- **Found by** a model that tested indexes and DDL.
- **Symptom.** After another node had deleted a duplicate and built a unique index CONCURRENTLY, a snapshot that still had the duplicate counted 2 rows of a LEFT JOIN instead of 3.
- **Cause.** The build waits only for the snapshots of its node. The planner hid later indexes only for stored tables under a fixed position, and removed the join without scanning the index.
- **Fix.** In the other cases, which are READ COMMITTED and partitioned tables, no index counts as unique if the plan may run under a snapshot from before a schema change. Waiting for the snapshots of all nodes would need a new request between them.
- **Cost.** Such plans remove no join, whatever the schema change was.
- **Test.** `tests/indexes/regressions/test_old_snapshot_trusts_concurrent_index.py`.
