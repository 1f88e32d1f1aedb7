# cut_off_sender_stalls_consumer

- **Found by:** A model that tested histories under faults.
- **Symptom:** A subscriber never left a compute node that was cut off from the log.
- **Cause:** The gateway retried its read without limit, and the sender kept answering status requests.
- **Fix:** The read fails with 58000 once no log node has served it for `retry_timeout_ms`.
- **Cost:** Consumers reconnect after a longer outage of the log.
- **Tests:** `tests/feed/regressions/test_cut_off_sender_stalls_consumer.py`.
