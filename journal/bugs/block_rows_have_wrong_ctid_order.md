# block_rows_have_wrong_ctid_order

- **Found by:** A model that tested transactions.
- **Symptom:** `ORDER BY ctid` did not return the rows of one transaction block in their order of writing.
- **Cause:** Generated keys came from each backend's own range, and a detached block changes backends.
- **Fix:** A block takes up to 32 ids along. When those are used, a backend whose range is below them allocates a new one.
- **Cost:** At most one request to the log for each 32 rows of a block that changes backends, in tables without a primary key. Not measured.
- **Tests:** `tests/transactions/regressions/test_block_rows_have_wrong_ctid_order.py`.
