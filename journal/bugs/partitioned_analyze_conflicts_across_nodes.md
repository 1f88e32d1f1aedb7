# ANALYZE of a partitioned table conflicted across nodes

- **Found by** a model that tested the fix of `bugs/vacuum_full_cross_node_deadlock.md`. The build before that fix has it too.
- **Symptom.** ANALYZE of one partitioned table on several nodes at once failed with 40001, and once with XX000.
- **Cause.** The statistics key was taken when a scanned table had ANALYZE's lock. A partitioned table is not scanned, and its partitions
  have a weaker lock, so the nodes wrote the same rows of `pg_statistic`.
- **Fix.** The scan of a partition also takes the keys of the ancestors that have that lock.
- **Cost.** By count, up to three more requests for each partition.
- **Test.** `tests/ddl/regressions/test_partitioned_analyze_conflicts_across_nodes.py`.
