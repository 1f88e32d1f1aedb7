# postponed_error_drops_cte_row

- **Found by:** A model that tested the fixes of the executor.
- **Symptom:** A second reader of a CTE missed its failing row. A later row's JSON error still came first.
- **Cause:** A regression of [postponed errors](later_row_error_reported.md): that reader resumed the failed node. And any extra line of context was taken for a nested function.
- **Fix:** An input does not run ahead if a CTE has several readers. The context line of JSON input is ignored; in a translated message it is not recognized, and the error is raised at once.
- **Cost:** Such statements lock each row with its own request. Counted.
- **Test:** `tests/transactions/regressions/test_postponed_error_drops_cte_row.py`.
