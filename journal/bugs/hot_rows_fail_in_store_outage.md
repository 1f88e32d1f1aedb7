# A scan of a large hot table failed in an outage of the object store

Found by a model that tested limits.

**Symptom.** A table of 110,000 rows that the page servers held in full gave 58030. Concurrent readers of one cold range failed after 12 s instead of 6.

**Cause.** Such a scan prefers the column files, and had no way back. The waiters for a failed load repeated it one by one.

**Fix.** After a failure of the store, the scan continues behind its last key from the page servers' horizon. If it needs a file there too, it fails at once
with the first error. The waiters for a load share its failure.

**Cost.** In an outage each such scan first waits 6 s for the store. A load that fails also fails the readers that waited for it.

**Test.** `tests/pageserver/regressions/test_hot_rows_fail_in_store_outage.py`, which fails on a0916a8.
