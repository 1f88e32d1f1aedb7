# ClickHouse reads `time` as a number of microseconds

Found by a model that tested clients and connectors.

- **Symptom.** `start_time > '12:00:00'::time` also selects 11:00.
- **Cause.** ClickHouse maps Iceberg's `time` to Int64, and compares that with the seconds of its own Time.
- **Attempt.** With the column shown as `decimal(18, 6)`, ClickHouse reads seconds, but refuses both the comparison and a cast to Time. That would also silently change every query that uses the microseconds, so the type stays.
- **Second attempt,** on values cast in ClickHouse. As a timestamp of 1970-01-01 the comparison with a Time is right. But `> '10:00:00'`, an error now, and a comparison with microseconds, right now, both silently miss rows. A String cannot be compared with a Time.
- **Test.** `tests/analytics/regressions/test_clickhouse_time_is_microseconds.py`

**Fix.** ClickHouse reads the same column correctly from plain Parquet, so this is no dialect. The catalog refuses it the column. The cost is that it must read such a table as `TABLE__partial`.
