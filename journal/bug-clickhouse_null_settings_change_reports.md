# ClickHouse's NULL settings change two other results

Found by a model that tested the follow-up fixes of engines' settings and verify. Open.

**Symptom.** `count(*) > ALL (an empty subquery)` returns no rows, and `concat` with an unmatched column of an outer join is NULL. Both matched PostgreSQL with the settings of a0916a8.

**Cause.** The fix of `engine_defaults_change_reports` added `aggregate_functions_null_for_empty` and `join_use_nulls`. ClickHouse's `concat` does not skip a NULL, and it appears to compute `> ALL` with `max`.

**Why the settings stay.** Without them, every `IS NULL` on such a join column and every such aggregate of no rows is wrong, which affects more ordinary reports. No other fix was tried.

**Test.** `tests/regressions/test_clickhouse_null_settings_change_reports.py`.
