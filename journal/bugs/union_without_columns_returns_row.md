# union_without_columns_returns_row

- **Found by:** A model that tested clients.
- **Symptom:** On the query server, `EXISTS (SELECT FROM a UNION SELECT FROM b)` was always true.
- **Cause:** Duplicates were removed by an aggregation, which without keys returns one row for no input.
- **Fix:** A UNION without columns keeps at most one input row.
- **Cost:** None.
- **Tests:** `tests/analytics/regressions/test_union_without_columns_returns_row.py`.
