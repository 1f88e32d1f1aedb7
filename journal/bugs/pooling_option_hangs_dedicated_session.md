# pooling_option_hangs_dedicated_session

- **Found by:** A model that tested privileges.
- **Symptom:** A replication connection with `-c waterline.is_pooled=on` never answered its first query.
- **Cause:** The client's option reached its dedicated backend, which then waited for the batches of a pool.
- **Fix:** The gateway sets the parameter last, for every backend.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_pooling_option_hangs_dedicated_session.py`.
