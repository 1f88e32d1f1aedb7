# REINDEX SCHEMA CONCURRENTLY needed too many privileges

- **Found by** a model that tested reports.
- **Symptom.** It failed with 42501 for the schema's owner and for a member of `pg_maintain`.
- **Cause.** To skip primary keys it ran one REINDEX INDEX for each other index, which checks USAGE and MAINTAIN.
- **Fix.** After the check on the named object, each index's first transaction runs as a superuser. PostgreSQL exports no function
  without those checks. That transaction runs no user code but the index's expressions, as the table's owner. Event triggers fire
  once, outside it.
- **Cost.** By count, one more empty transaction for each index. Utility hooks that were loaded before the extension's miss the statement.
- **Test.** `tests/indexes/regressions/test_reindex_schema_concurrently_is_denied.py`.
