# canceled_copy_commits

- **Found by:** A model that tested clients and connectors.
- **Symptom:** A COPY committed although it was canceled between its last row and its CopyDone.
- **Cause:** PostgreSQL's only check for interrupts after that row is in the heap's insertion of the buffered rows.
- **Fix:** Waterline's insertion of those rows checks too.
- **Cost:** One load for each buffer of rows, counted.
- **Test:** `tests/sessions/regressions/test_canceled_copy_commits.py`.
