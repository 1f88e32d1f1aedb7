# REINDEX CONCURRENTLY read the catalog before its lock

- **Found by** a model that tested the SQL fixes.
- **Symptom.** 42P01 if a table or index was dropped during its wait, and success for a role that had lost the table.
- **Cause.** The indexes were selected, and the privilege was checked, without a lock. Each name was resolved after the wait, as a superuser.
- **Fix.** The named relation is locked first. Each index is locked by its OID, and skipped if it is gone or has become the primary key.
  The user is switched only for a role that PostgreSQL permits the statement although it lacks USAGE or MAINTAIN on that index's schema or table.
- **Rejected.** Never switching the user needs a copy of PostgreSQL's six phases, because it exports no function without those checks.
- **Cost.** The statement also waits for its lock on a table that has only a primary key, as in PostgreSQL.
- **Test.** `tests/indexes/regressions/test_concurrent_reindex_checks_before_lock.py`.
