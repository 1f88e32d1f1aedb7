# ClickHouse shifted every `timestamp` outside UTC

Found by a model that tested analytics.

- **Symptom.** With TZ=America/New_York, revenue by day differed from PostgreSQL's.
- **Cause.** ClickHouse shows Iceberg's `timestamp` in the session's time zone.
- **Fix.** The printed settings set `session_timezone` to UTC.
- **Cost.** None. Each ClickHouse session must run the settings.
- **Test.** `tests/analytics/regressions/test_clickhouse_time_zone.py`

**Second fix.** A session without the printed setting still shifted the values. The catalog now shows ClickHouse a `timestamp` as `timestamptz`, which it reads as UTC, and the setting is gone.
