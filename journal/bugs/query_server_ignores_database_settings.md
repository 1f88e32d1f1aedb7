# The query server ignored a database's settings

- **Symptom.** After `ALTER DATABASE ... SET timezone` it reported another day than PostgreSQL, and after `SET search_path` it read another table.
- **Cause.** UTC and `public` were constants.
- **Source of the values.** Copying them into table descriptors would have needed a format change, and an upgrade step for existing databases. The query server instead reads
  `pg_db_role_setting` from the stored catalog, as it reads enum labels. A row above 2 kB is compressed, so it decodes pglz and LZ4. `ALTER ROLE ALL` and `postgres_settings` had the same fault.
- **Time zone.** Each of the 18 dependent functions has a variant that takes the zone, and one function of the binder selects it. UTC keeps its kernels. PostgreSQL 18 resolves an abbreviation in the
  session's zone first, so `AT TIME ZONE 'CST'` depends on it too; the conflicting cases are refused. A `timestamptz` constant is no longer narrowed to a `timestamp` column's type, since the two orders differ around a change of offset.
- **Missed at first.** `date_part` had no overload for `date`, and resolved to that for `timestamptz`, which is the same only in UTC. It was the query server's one difference in about 13,000
  queries of the analytics test, run in New York, Kathmandu and Dublin.
- **Search path.** Taking the first visible table is wrong, because a view or an ungranted table in an earlier schema hides it. Names are resolved in the stored `pg_class`.
- **Cost,** by count. After each schema change, a database's first statement scans the stored catalog once, or up to seven times with settings and several schemas. A read of the past also opens the newest
  snapshot, and with several schemas repeats the scans for names. Conversions outside UTC were not timed.
- **Test.** `tests/analytics/regressions/test_query_server_ignores_database_settings.py`
