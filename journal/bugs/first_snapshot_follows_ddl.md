# first_snapshot_follows_ddl

- **Found by:** A model that reviewed the fix of `first_query_reads_after_wait`.
- **Symptom:** If any DDL committed while the first query of a REPEATABLE READ or SERIALIZABLE transaction waited for a table lock, the transaction saw the commits during that wait.
- **Cause:** The local snapshot was always taken again after the wait, so the wait's position fitted its catalog rows only without DDL.
- **Fix:** The transaction always reads at the wait's position. The position precedes planning, so new indexes and rewritten tables are handled as for a later statement.
  The local snapshot stays if the history head at that position has the version that was visible before the snapshot. Otherwise it is taken again, and must have that version.
- **The same mistake:** A Parse message takes a block's snapshot in PostgreSQL, but the position waited for the first execution. It now follows parse analysis.
- **Limit:** If DDL commits between the local snapshot and the wait's position, which are about 0.1 s apart, and again later in the wait, neither snapshot fits: 40001.
- **Rejected:** Building a local snapshot for the position from a shared ring of the entries' transaction ids. Its id list could exceed the array into which a parallel worker copies it.
- **Wrong guess:** That changing the position was enough. Catalog tables would then have shown DDL whose rows the position lacks.
- **Cost:** By count, one position request after such a wait, and one read if DDL has committed. A first query behind ALTER COLUMN TYPE now fails with 40001; PostgreSQL shows an empty table.
- **Test:** `tests/transactions/regressions/test_first_snapshot_follows_ddl.py`.
