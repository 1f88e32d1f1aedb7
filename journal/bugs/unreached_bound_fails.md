# unreached_bound_fails

- **Found by:** The project's own documents listed it as a difference from PostgreSQL.
- **Symptom:** A scan raised the error of a comparison that no row reached.
- **Cause:** It evaluated the bound before its first row, so that storage could skip rows.
- **Fix:** A subquery is left to the executor, and once it has run, the scan continues with its value as a bound. Any other expression is evaluated in a subtransaction, and gives no bound if it fails. In parallel mode that is always rolled back: releasing it failed a parallel CREATE TABLE AS.
- **Cost:** A subtransaction for each such bound, or a second start of the scan. Not measured.
- **Test:** `tests/transactions/regressions/test_unreached_bound_fails.py`, which failed before the fix.
