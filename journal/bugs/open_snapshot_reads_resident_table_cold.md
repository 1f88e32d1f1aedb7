# An old snapshot reads a resident table from the object store

- **Found by** a model that tested the core. It also shows on a0916a8.
- **Symptom:** once eviction passes the snapshot of a REPEATABLE READ transaction, its reads of an unchanged resident table are cold. They fail with 58030 while the object store is down. A new transaction reads the table without the store.
- **Cause, by reading:** a page server compares a read's LSN with the shard's horizon before it considers the resident copy. A refresh also advances the copy's LSN when the table has not changed.
- **Open; no fix was tried.** A copy would need the range of LSNs for which it is valid, and point reads, scans and change requests would each need an exception from the horizon. A mistake there would return wrong rows, whereas the bug causes a slower read or an error.
- **Test:** `tests/pageserver/regressions/test_open_snapshot_reads_resident_table_cold.py`, expected to fail. The marker is not strict, since a cold read succeeds if its pages are cached.
