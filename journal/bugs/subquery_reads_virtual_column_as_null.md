# subquery_reads_virtual_column_as_null

- **Found by:** A model that tested the fixes of migration and the feed.
- **Symptom:** For a table whose only column is a virtual generated one, the query server returned NULL for `(SELECT * FROM rates)::text`.
- **Cause:** 2909bf8a binds such a column as a NULL that cannot be named or compared. A scalar subquery passed it on without a name.
- **Fix:** Every subquery in an expression, except EXISTS, refuses such a result column.
- **Cost:** None.
- **Tests:** `tests/analytics/regressions/test_subquery_reads_virtual_column_as_null.py`.
