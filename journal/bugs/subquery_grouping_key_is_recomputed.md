# A grouping key with a subquery was computed again after grouping

- **Found by** a model that tested reports.
- **Symptom:** `GROUP BY ROLLUP (1, 2)` labelled its subtotals NULL if the first key was a subquery that read the second.
- **Cause:** the SQL repeats a key at each use. The query server gives each copy of a subquery new columns, so it did not recognize the selected copy as the
  key.
- **Fix:** a compute node sends no subquery in a grouping set. In other keys, and in the operand of `CASE`, it sends only one that cannot depend on the order of
  rows, so that all copies agree. The query server refuses several grouping sets with a subquery both in a key and after the grouping.
- **Cost:** such statements run locally, where a correlated subquery runs once for each row. On the query server's own port, a key with a subquery must be named
  by its position.
- **Tests:** `tests/analytics/regressions/test_subquery_grouping_key_is_recomputed.py`.
