# Any role could read the past through an edited snapshot identifier

Found by a model that tested recovery.

**Symptom.** A role without SET on `waterline.read_lsn` changed the number in the result of `pg_export_snapshot()`, imported it, and read a redacted value.

**Cause.** The identifier carried the log position, and nothing checked it. Without the position, an import silently got a new one.

**Fix.** The position must equal the one in PostgreSQL's file of that snapshot, which lives as long as the exporting transaction. The first fix took the position
out of the identifier, and caused [another bug](snapshot_of_other_node_is_imported.md).
A signed position was the alternative. It needs a key that changes at each start, since PostgreSQL's identifiers repeat after one.

**Cost.** None.

**Test.** `tests/transactions/regressions/test_imported_snapshot_reads_past.py`, which fails on a0916a8.
