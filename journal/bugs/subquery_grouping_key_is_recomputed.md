# A grouping key with a subquery was computed again after grouping

- **Found by** a model that tested reports.
- **Symptom:** `GROUP BY ROLLUP (1, 2)` labelled its subtotals NULL if the first key was a subquery that read the second.
- **Cause:** the SQL repeats a key at each use. The query server gives each copy of a subquery new columns, so it did not recognize the selected copy as the
  key.
- **Fix:** a compute node sends no key, and no operand of `CASE`, that contains a subquery. The query server refuses several grouping sets with a subquery both
  in a key and after the grouping.
- **Cost:** such statements run locally, also those that only sort by a subquery. On the query server's own port, a key with a subquery must be named by its
  position.
- **Tests:** `tests/analytics/regressions/test_subquery_grouping_key_is_recomputed.py`.
