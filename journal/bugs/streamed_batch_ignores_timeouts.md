# streamed_batch_ignores_timeouts

- **Found by:** A model that tested the gateway.
- **Symptom:** A statement that ended with Flush waited for a backend without a bound, and ignored cancel requests.
- **Cause:** Only a backend could skip the rest of such a batch.
- **Fix:** The gateway sends the error, and discards the input through the next Sync.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_streamed_batch_ignores_timeouts.py`, `tests/sessions/test_refused_batches.py`.
