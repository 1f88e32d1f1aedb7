# The statistics purger exited in its first round

- **Found by** a model, in the log of a compute node.
- **Symptom.** "cannot read pg_class without having selected a database". The process was started again after 1 s and did the round.
- **Cause.** It looked databases up through an index of `pg_database`. Without a database it can open that only from PostgreSQL's cache file, which the first session writes.
- **Fix.** It scans the heap.
- **Cost.** None.
- **Test.** `tests/ddl/regressions/test_statistics_purger_exits.py`.
