# close_reaches_statement_timeout

- **Found by:** A model that tested the core.
- **Symptom:** psycopg's `execute` raised 57014 for an INSERT that had committed. The error was that of the Close message which it sends in the same call, for a statement that its cache evicts.
- **Cause:** Every batch but a lone BEGIN, COMMIT or ROLLBACK failed when a timeout, 53300 or a cancel request ended its wait for a backend. DEALLOCATE also waited for the catalog lease.
- **Fix:** The gateway answers a batch of only Close, Flush and Sync, or a lone DEALLOCATE, instead of failing it (`cleanup.rs`). Such a batch of a pinned session skips admission. On a backend, DEALLOCATE needs no lease, and its time in queues does not count.
- **Rejected:** Answering every Close at once. A backend that serves only one session would then never free the plans of its closed statements.
- **Limits:** Describe and Parse still fail in a queue. PostgreSQL times them and takes locks for them, and they precede a write. A DEALLOCATE that the gateway answers does not fix the snapshot of its block.
- **Cost:** None outside a queue.
- **Tests:** `tests/sessions/regressions/test_close_reaches_statement_timeout.py`.
