# failed_first_statement_fixes_no_snapshot

- **Found by:** A model that reviewed the fix of `first_snapshot_follows_ddl`.
- **Symptom:** If the first statement of a REPEATABLE READ or SERIALIZABLE transaction failed in parse analysis inside a savepoint, later statements saw the commits that followed it.
- **Cause:** PostgreSQL takes the snapshot before parse analysis, where it has no hook.
- **Fix:** The abort of the subtransaction requests a position, and the next statement adopts it as it does a wait's. If a position request has failed, that statement gets 40001.
- **Related:** A first query that waited behind TRUNCATE returned the old rows, and PostgreSQL none. It now fails with 40001. So it does behind CLUSTER, VACUUM FULL and REFRESH,
  where PostgreSQL succeeds, because the catalog does not record which command replaced the storage.
- **Test:** `tests/transactions/regressions/test_first_snapshot_follows_ddl.py`.
