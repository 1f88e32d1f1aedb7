# The query server refuses `NaN` in `numeric(p,s)`, and the last timestamps (open)

Taken from the project's own docs.

- **Cause.** It computes with Arrow's decimals, which have no NaN, and with 64-bit microseconds since 1970, which end 30 years before PostgreSQL's.
- **Considered, not built.** A statement that meets NaN could restart with the column as a plain `numeric`, but only before its first row, and its announced result type still could not hold the value. The timestamps need another epoch in every function, in pruning and in results. Both would risk wrong answers to remove a clear error.
- **Test.** `tests/analytics/regressions/test_query_server_refuses_special_values.py`
