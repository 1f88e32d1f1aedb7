# DROP DATABASE stalled a node with a waiter for a row

- **Found by** a model that tested DDL.
- **Symptom.** Every read on that node hung until the wait ended.
- **Cause.** `dropdb` waits for each backend to absorb a signal barrier, and the waits for storage, for other nodes and for the
  catalog lease did not.
- **Fix.** Those waits absorb it.
- **Cost.** None.
- **Test.** `tests/ddl/regressions/test_drop_database_barrier.py`.
