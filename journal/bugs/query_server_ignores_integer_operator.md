# query_server_ignores_integer_operator

- **Found by:** A model that tested clients.
- **Symptom:** With a user-defined `^` on two integers, the query server computed the built-in power.
- **Cause:** It assumed that every operator has a built-in for two operands of one type.
- **Fix:** It assumes that only for the listed operators and types.
- **Cost:** None.
- **Tests:** `tests/analytics/regressions/test_query_server_ignores_integer_operator.py`.
