# The query server ignored user-defined casts

- **Found by** a model that tested the documented caveats.
- **Symptom:** after `CREATE CAST (priority AS text) WITH FUNCTION`, the query server still converted an enum to its label.
- **Cause:** it read `pg_proc` and `pg_operator`, but not `pg_cast`.
- **Fix:** it refuses a cast or `||` that a user's function implements, and a call or common type that a user's implicit cast may change. It also recognizes
  overloads for `anyenum`.
- **Cost:** one more catalog scan after each schema change. The query server cannot run users' functions, so these statements need PostgreSQL.
- **Tests:** `tests/analytics/regressions/test_query_server_ignores_custom_casts.py`.
