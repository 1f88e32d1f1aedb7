# An old snapshot reads a resident table from the object store

- **Found by** a model that tested the core. It also shows on a0916a8.
- **Symptom:** once eviction passes the snapshot of a REPEATABLE READ transaction, its reads of an unchanged resident table are cold. They fail with 58030 while the object store is down. A new transaction reads the table without the store.
- **Cause:** a page server compares a read's LSN with the shard's horizon before it considers the resident copy. A refresh also advances the copy's LSN when the table has not changed.
- **Fix:** A copy records the table's last change below its position. A read between the two is answered at the copy's position, where the rows are the same.
- **Cost:** A refresh scans all changes of the table instead of the first. A snapshot from before the table's last change stays cold.
- **Tests:** `tests/pageserver/regressions/test_open_snapshot_reads_resident_table_cold.py`, and the model test in `crates/pageserver/tests/store`.
