# A cancelled statement kept running on the query server

- **Found by** a model that tested reports.
- **Symptom:** after `statement_timeout` and `ROLLBACK TO`, an offloaded statement held its shares, and other reports waited.
- **Cause:** the gateway dropped the statement only at the next offload or at the end of the transaction.
- **Fix:** the backend tells the gateway to drop it whenever it stops fetching before the last reply.
- **Cost:** one request to the gateway in that case.
- **Tests:** `tests/analytics/regressions/test_cancelled_offload_keeps_admission.py`.
