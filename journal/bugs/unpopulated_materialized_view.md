# Analytics read an unpopulated materialized view as empty

- **Found by** a model that tested analytics.
- **Symptom.** The query server and DuckDB returned no rows where PostgreSQL gives 55000.
- **Cause.** The descriptor did not depend on `relispopulated`.
- **Fix.** Such a view is hidden from analytics.
- **Cost.** None. A view that is unpopulated at the upgrade stays visible until its next DDL or REFRESH.
- **Test.** `tests/analytics/regressions/test_unpopulated_materialized_view.py`.
