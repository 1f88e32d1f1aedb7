# pipeline_skips_catalog_lease

- **Found by:** A model that tested the gateway.
- **Symptom:** After a pause of its node, a pipeline called a replaced function and used a revoked privilege.
- **Cause:** The catalog lease was checked once for a batch, and a stream is one batch.
- **Fix:** The backend checks the lease at each Flush and ReadyForQuery of a stream. See `bugs/pipeline_stale_read.md` for the Flush that precedes new messages.
- **Cost:** One clock read for each Flush.
- **Tests:** `tests/ddl/regressions/test_pipeline_skips_catalog_lease.py`.
