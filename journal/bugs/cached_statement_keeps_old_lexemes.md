# cached_statement_keeps_old_lexemes

- **Found by:** A model that tested clients.
- **Symptom:** After `ALTER TEXT SEARCH CONFIGURATION ... ALTER MAPPING` in its own transaction, a recurring INSERT stored the lexemes of the old mapping.
- **Cause:** That command changes only `pg_ts_config_map`, whose cache did not advance the catalog version.
- **Fix:** It does now, as does that of `pg_amproc`. The other system caches were read: each either changes together with a listed cache or a relation, or is not used by a plan.
  Advancing the version after each DDL statement instead would have missed a rollback to a savepoint, and the DDL of other sessions.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_cached_statement_keeps_old_lexemes.py`.
