# A pin of a0916a8 kept a partition whose detach was pending

Found by a model that tested the upgrade fixes.

- **Symptom.** At that pin, the query server and DuckDB returned the partition's rows for its parent, and an unpopulated materialized view was readable.
- **Cause.** The [upgrade](upgrade_keeps_outdated_descriptors.md) corrects descriptors at a new position. Earlier ones keep the old descriptors.
- **Fix.** Only format 3 gives a cluster an identity. For a position with no tiered commit after that record, both readers take `inhdetachpending` and `relispopulated` from the stored catalog.
- **Limits.** Databases are corrected one by one, so a position between two of those commits can still have the later database's old descriptors (not seen). PostgreSQL's refusal of the parent at such a pin, with 72000, is unchanged.
- **Cost.** At those positions, and on a new or copied cluster until its first fold, each statement of the query server scans `pg_class` and `pg_inherits`. The catalog caches the result. Not measured.
- **Test.** `tests/tiering/regressions/test_old_pin_keeps_detached_partition.py`
