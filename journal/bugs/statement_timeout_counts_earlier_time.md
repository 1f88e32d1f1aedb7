# statement_timeout_counts_earlier_time

- **Found by:** A model that tested the fixes of the gateway.
- **Symptom:** `statement_timeout` canceled a fast statement after its slow upload, or after a slow COMMIT or resumed portal in its batch.
- **Cause:** The backend counted all the time since the batch's arrival against the first statement that started.
- **Fix:** It measures only the waits in the gateway and for the catalog lease, and subtracts them from PostgreSQL's own deadline. A resumed portal counts as that first statement.
- **Cost:** Three more clock reads for each batch, counted.
- **Test:** `tests/sessions/regressions/test_statement_timeout_counts_earlier_time.py`.
