# nextval_returns_null_in_insert_input

- **Found by:** A model that tested transactions.
- **Symptom:** `nextval` in a user's aggregate, or in the condition of a bitmap scan, returned NULL in the input of an INSERT.
- **Cause:** While an input ran ahead, every call of the backend was suspended, and the check for other calls missed those two places.
- **Fix:** Only the postponed calls are suspended. An input runs ahead only if its expressions are of listed kinds, which excludes a user's aggregate. Index, bitmap and Memoize keys are checked too.
- **Cost:** Inputs with a user's aggregate, an XML expression or a procedural function in a later scan's index condition are not batched.
- **Tests:** `tests/transactions/regressions/test_nextval_returns_null_in_insert_input.py`.
