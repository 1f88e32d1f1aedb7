# serializable_analyze_fails

- **Found by:** A model that ran ANALYZE beside writers.
- **Symptom:** With `default_transaction_isolation = serializable`, ANALYZE of a busy table sometimes failed with 40001.
- **Cause:** If the sample's position equalled that of the transaction's snapshot, its ranges joined the read set, which the commit of the statistics validated. PostgreSQL takes no predicate lock for a sample.
- **Fix:** Neither the sample's scans nor the second read of a wide value is tracked. The transaction's other reads still are.
- **Cost:** One more flag in a backend's request to its gateway. Nothing stored changes.
- **Test:** `tests/ddl/regressions/test_serializable_analyze_fails.py`.
