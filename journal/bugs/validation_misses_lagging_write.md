# validation_misses_lagging_write

- **Found by:** A model that tested the page servers saw it once.
- **Symptom:** Under replay lag, a SERIALIZABLE transaction committed although an acknowledged READ COMMITTED write had changed its read.
- **Cause:** The owner validated the reads as soon as it had applied the transaction's snapshot.
- **Fix:** It first applies the last commit that the client knows of, which covers the position that the commit locks fetched.
- **Cost:** A SERIALIZABLE commit waits for that replay. Not measured. The request has one more field.
- **Tests:** `tests/transactions/regressions/test_validation_misses_lagging_write.py`.
