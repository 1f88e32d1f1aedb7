# ClickHouse read another table for some names

Found by a model that tested analytics.

- **Symptom.** `"orders#2023"` returned the rows of `orders`, `"a?b"` those of `a`, and `"a%20b"` those of `"a b"`.
- **Cause.** ClickHouse puts the name into the URL without encoding it.
- **Fix.** The catalog takes ClickHouse's query string as part of the name, which cures `?`. A fragment is never sent, and `%20` is how ClickHouse names a space, so the catalog answers 400 to a request that could mean two tables. A percent-encoded name reads any table. This stays a known issue.
- **Second attempt.** For a space or a non-ASCII letter, ClickHouse fails with `Bad URI syntax` before it sends a request, so the catalog cannot help. `enable_url_encoding`, its only related setting, changes nothing. Its own `SHOW TABLES` lists the percent-encoded names.
- **Cost.** While `orders#2023` exists, ClickHouse is also refused the plain name `orders`.
- **Test.** `tests/analytics/regressions/test_clickhouse_table_names.py`
