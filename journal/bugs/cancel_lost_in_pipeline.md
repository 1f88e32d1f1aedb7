# cancel_lost_in_pipeline

- **Found by:** A model that reviewed the fixes of the gateway.
- **Symptom:** A pipelined DELETE ran although it was canceled while its session waited for the catalog lease, or while the BEGIN before it waited for a backend.
- **Cause:** Each Flush of a stream discarded the request as one for an earlier statement. A lone BEGIN or SET consumed it and succeeded.
- **Fix:** A request that ends such a wait stays pending for the next statement, if the client has already sent more input.
- **Cost:** One more load for each Flush, counted.
- **Test:** `tests/sessions/regressions/test_cancel_lost_in_pipeline.py`.
