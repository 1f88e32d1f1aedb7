# A read of the past pruned by a later partition bound

- **Found by** a model that tested operations.
- **Symptom.** At a pin, a query of a partitioned table missed the rows of its default partition, if the table had since become a partition or got a sibling.
- **Cause.** Pruning adds a table's own partition constraint if it has a default partition. Only changes below the queried table turned pruning off.
- **Fix.** Pruning is also off if the queried table is a partition and has a default partition.
- **Cost.** Such a query scans all its partitions once the schema has changed.
- **Test.** `tests/ddl/regressions/test_past_read_prunes_by_later_bound.py`.
