# merge_swallows_subquery_error

- **Found by:** A model that tested transactions.
- **Symptom:** A MERGE committed although a scalar subquery in it returned two rows.
- **Cause:** The prediction of each row's action drops errors. An uncorrelated subquery appears only as a parameter, and kept the state of its failed run.
- **Fix:** `can_evaluate_twice` refuses every parameter that the plan sets.
- **Cost:** A MERGE with such a subquery in a condition locks row by row; with one in its inserted values, it does not lock their keys ahead.
- **Tests:** `tests/transactions/regressions/test_merge_swallows_subquery_error.py`.
