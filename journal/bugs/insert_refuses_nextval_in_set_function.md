# insert_refuses_nextval_in_set_function

- **Found by:** A model that tested transactions.
- **Symptom:** `INSERT ... SELECT generate_series(nextval('s'), 3)` failed with 0A000.
- **Cause:** The column was postponed and compiled as a scalar expression.
- **Fix:** No call is postponed in a node that returns sets. That node also evaluates its other columns more often than it returns rows.
- **Cost:** Such an INSERT is not batched.
- **Tests:** `tests/transactions/regressions/test_insert_refuses_nextval_in_set_function.py`.
