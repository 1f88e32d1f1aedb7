# Transactions that queued for one row starved the DDL of another node

- **Found by** a model that tested the fixes of DDL across nodes.
- **Symptom.** ALTER TABLE reached its `statement_timeout` or `lock_timeout`, but completed on the writers' node.
- **Cause.** Its wait was not extended while any holder waited for a lock, which in a row's queue is always so.
- **Fix.** A wait for a row that another of the holders has locked no longer counts. The wait is also extended whenever the number of holders has
  fallen, which covers other kinds of lock and a row's holders on a third node, if one ends every 4 s (see `hot_row_on_two_nodes_starves_ddl`).
  In a cycle through the queue neither applies, so the request still
  leaves it.
- **Cost.** By count, one listing of the lock waits every 0.2 s while a holder waits for a row.
- **Test.** `tests/ddl/regressions/test_hot_row_writers_starve_ddl.py`.
