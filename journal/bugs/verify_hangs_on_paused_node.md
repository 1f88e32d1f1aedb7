# verify_hangs_on_paused_node

- **Found by:** Taken from the project's known issues.
- **Symptom:** `verify` did not end while its compute node was paused.
- **Cause:** A recomputation can take any time, so its query had no timeout.
- **Fix:** While a query runs, another connection probes the node every 5 s. After 30 s without a response the next node continues with the remaining indexes.
- **Cost:** One connection every 5 s of a long query, by count.
- **Test:** `tests/operations/regressions/test_verify_hangs_on_paused_node.py`.
