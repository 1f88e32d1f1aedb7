# A migration resumes a copy in another snapshot

Found by a model that tested the connectors.

- **Symptom.** After two restarts of the source, a table had 18,008 rows instead of 18,000.
- **Cause.** A snapshot was identified by its name, which a restarted server gives out again.
- **Fix.** The export records a hash of `pg_current_snapshot()` and the server's start time, and every import compares it.
- **Cost.** None.
- **Tests.** `test_migration_resumes_copy_in_other_snapshot.py`.
