# ClickHouse's NULL settings change two other results

Found by a model that tested the follow-up fixes of engines' settings and verify.

**Symptom.** `count(*) > ALL (an empty subquery)` returns no rows, and `concat` with an unmatched column of an outer join is NULL. Both matched PostgreSQL with the settings of a0916a8.

**Cause.** The fix of `engine_defaults_change_reports` added `aggregate_functions_null_for_empty` and `join_use_nulls`. ClickHouse's `concat` does not skip a NULL, and EXPLAIN shows that it computes `> ALL` with `maxOrNull`.

**Attempts,** in chdb on ClickHouse's own tables. Each of its 1,157 boolean settings was inverted in turn, and only those two corrected a result. `CREATE FUNCTION concat` is refused. Removing the two settings exchanges the wrong results for others:

| Expression | With the settings | Without them |
|---|---|---|
| `count(*) > ALL (no counts)` | Wrong | Right, because `max` gives 0 |
| `count(*) < ALL (no counts)`, `id > ALL (no ids)` | Wrong | Wrong |
| `max` and `avg` of no counts | Right | Wrong: 0 and NaN |
| `concat` with an unmatched constant label | Wrong | Right, because the label is `''` |
| `concat` with an unmatched count or table column | Wrong | Wrong |
| `coalesce` or `\|\|` with an unmatched constant label | Right | Wrong |

**Why the settings stayed at first.** No value of either is right for all rows of the table. Aggregates of no rows, and `coalesce` or `IS NULL` after an outer join, are in more ordinary reports.

**Test.** `tests/analytics/regressions/test_clickhouse_null_settings_change_reports.py`.

**Resolution.** The printed settings were the cause, and [are gone](../decisions/engine-dialects.md). The test compares the result with plain Parquet.
