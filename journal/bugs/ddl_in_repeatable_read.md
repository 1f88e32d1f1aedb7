# A transaction's own DDL broke its snapshot

- **Found by** a model that tested DDL.
- **Symptom.** After CREATE INDEX, ADD PRIMARY KEY or RENAME VALUE, it saw later commits and overwrote one.
- **Cause.** New storage is filled from the newest rows, as own writes, which every snapshot sees.
- **Fix.** A build records whether its source was written after the snapshot. The planner then avoids such an index, and a scan of
  such a table fails with 40001. Reading the old storage instead would miss the transaction's later writes; that was not built.
- **Cost.** By count, one read of the control state for each build under a fixed snapshot. PostgreSQL returns the snapshot's rows
  where the table gives 40001.
- **Test.** `tests/ddl/regressions/test_ddl_in_repeatable_read.py`.
