# prepared_copy_reads_freed_filter

- **Found by:** A model that tested statements.
- **Symptom:** A repeated prepared `COPY ... WHERE` into a table with an identity column failed, loaded rejected rows or crashed.
- **Cause:** `run_copy` analyzed the cached parse tree, which stores pointers to the execution's memory in it.
- **Fix:** It copies the tree first.
- **Cost:** One copy of a small tree.
- **Tests:** `tests/transactions/regressions/test_prepared_copy_reads_freed_filter.py`.
