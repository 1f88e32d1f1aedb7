# An upgrade kept outdated descriptors

- **Found by** a model that tested operations.
- **Symptom.** Analytics counted the rows of a partition whose detach was pending at the upgrade from a0916a8. `verify` failed after a
  DROP INDEX CONCURRENTLY that had been canceled then.
- **Cause.** Only the commit of the DDL corrects a descriptor, and the old build did not do so.
- **Fix.** A starting node compares the descriptors with its catalog, for pending detaches, invalid indexes and unpopulated materialized
  views, and commits the corrections before it serves. Looking up the databases by name failed, because the launcher of a new cluster
  cannot open that index yet.
- **Limit.** The catalog still refuses a partition that the old build moved from another table, with a message that has the remedy.
- **Cost.** By count, one more worker for each database at every start of a compute node. Not measured.
- **Test.** `tests/operations/regressions/test_upgrade_keeps_outdated_descriptors.py`, on an archive that a0916a8 wrote.
