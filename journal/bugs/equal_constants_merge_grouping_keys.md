# Equal constants merged two grouping keys

- **Found by** a model that tested reports.
- **Symptom:** in January, `ROLLUP (day >= start of year, day >= start of month)` returned each detail row twice and no subtotal.
- **Cause:** the compute node replaces constant expressions by their values, and the query server kept one of two equal keys.
- **Fix:** a statement stays local if two keys of its grouping sets have the same SQL for some values of their constant expressions. See also [equivalent
  keys](grouping_sets_merge_equivalent_keys.md).
- **Cost:** such a report runs locally in every month.
- **Tests:** `tests/analytics/regressions/test_equal_constants_merge_grouping_keys.py`.
