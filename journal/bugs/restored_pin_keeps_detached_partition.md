# A restore of a pin of a0916a8 kept a partition whose detach was pending

Found by a model that tested the fixes of analytics and verify.

- **Symptom.** At the restored position, DuckDB and the query server returned the partition's rows for its parent.
- **Cause.** Readers [correct old descriptors](old_pin_keeps_detached_partition.md) below the position at which the cluster got its identity. A restore sets that position to 1.
- **Fix.** A copy stores the corrected descriptors. A restore in place of a bucket that was never upgraded had the same defect, so readers also correct each position that has no commit after the first such restore. The positions between an upgrade and its correcting commit were also wrong once that commit was folded, so in such clusters readers correct every position that a catalog change of its manifest follows.
- **Cost.** Such a copy scans `pg_class` and `pg_inherits` once. At those further positions, each statement of the query server does. Not measured.
- **Test.** `tests/operations/regressions/test_restored_pin_keeps_detached_partition.py`
