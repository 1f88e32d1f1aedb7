# A recheck after a lock wait read the wrong partition

Found by a model that tested clients. An UPDATE that joined a partitioned table skipped the row that it had waited for, or
committed NULL for it.

**Cause.** PostgreSQL's recheck prunes partitions by the parameters of the main plan. The input had run ahead, so those belonged
to a later row.

**Fix.** An input or subplan that prunes partitions while it runs does not run ahead.

**Cost.** Such a statement makes one lock request for each row. Counted from the code.

**Test.** `tests/transactions/regressions/test_recheck_prunes_wrong_partition.py` fails on a0916a8 and passes now.
