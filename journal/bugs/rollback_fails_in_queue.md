# rollback_fails_in_queue

- **Found by:** A model that tested the gateway.
- **Symptom:** The ROLLBACK after an overload error waited and failed too.
- **Cause:** Only a backend could end a block that the gateway had begun.
- **Fix:** The gateway answers a lone COMMIT or ROLLBACK of such a block.
- **Cost:** `pg_stat_statements` and the server log miss those statements.
- **Tests:** `tests/sessions/regressions/test_rollback_fails_in_queue.py`, `tests/sessions/test_refused_batches.py`.
