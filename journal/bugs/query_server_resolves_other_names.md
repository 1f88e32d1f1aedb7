# The query server applied the search path only to tables

- **Symptoms.** With `citext` off the path, a filter counted 2 rows and PostgreSQL 1. `'low'::priority` was another schema's enum, with the opposite order. A domain named
  `date` before `pg_catalog` was ignored, and `pg_am` was a user's table. Even with the default path, a user's `date_trunc(text, date)` lost to the built-in.
- **Causes.** A cast looked for the name in column descriptors, where it is qualified or not by the path of the session that created the column. Overloads were thought to
  matter only before `pg_catalog`, but the position only breaks ties between equal signatures.
- **Options for overloads.** Refusing by name would disable `max` and `round` in any database with the popular `max(uuid)` or `round(float8, int)`. So a call is refused only if an
  overload accepts its arguments and no built-in matches exactly. Descriptors keep only a domain's base type, so an overload on a domain refuses that base type too.
- **Not examined.** `CREATE CAST`, and overloads with an `anyenum` parameter or beside those of `citext`.
- **Cost,** by count. After a schema change, a database's first statement makes five more scans of the stored catalog with one schema on the path. So does each read of a position
  before the last schema change. A read of a later position now reuses the cached names.
- **Test.** `tests/analytics/regressions/test_query_server_resolves_other_names.py`
