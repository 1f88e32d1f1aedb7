# filtered_transaction_times_out_subscriber

- **Found by:** A model that tested what other programs assume.
- **Symptom:** A subscriber timed out indefinitely on a large transaction that a row filter rejected.
- **Cause:** The sender read replies only between batches and after sent messages.
- **Fix:** It serves its client every 50 ms, between changes and during waits for the slot or a load's rows. It abandons a transaction once the client has left.
- **Cost:** One clock reading for each change.
- **Tests:** `tests/feed/regressions/test_filtered_transaction_times_out_subscriber.py`.
