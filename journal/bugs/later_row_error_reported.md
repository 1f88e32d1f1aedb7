# later_row_error_reported

- **Found by:** The project's own documents listed it as a difference from PostgreSQL.
- **Symptom:** A bulk change reported the error of a later row's filter instead of an earlier row's constraint.
- **Cause:** Its input runs ahead, to lock rows in batches.
- **Fix:** The error ends the batch and is raised after the preceding rows. An error inside a SQL or procedural function cannot be held without a rollback, so an input with such a call or a domain check does not run ahead.
- **Cost:** Those statements lock each row with its own request. Counted.
- **Test:** `tests/transactions/regressions/test_later_row_error_reported.py`, which failed before the fix.
