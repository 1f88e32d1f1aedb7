# slow_store_takes_all_backends

- **Found by:** A model that ran orders beside cold refunds on a slow object store.
- **Symptom:** The median latency of orders that read nothing cold rose from 21 ms to 10 s.
- **Cause:** Each cold read held a backend, and `OutageLimit` bounded them only after one had failed.
- **Fix:** [Cold reads wait without a backend](../decisions/cold-waits.md).
- **Cost:** One timer for each request of a backend for rows. Not measured.
- **Tests:** `tests/sessions/regressions/test_slow_store_takes_all_backends.py`.
