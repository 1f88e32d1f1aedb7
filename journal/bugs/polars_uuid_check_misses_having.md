# The check of Polars' UUID comparisons missed some, and panicked

Found by a model that tested the fixes of analytics and verify.

- **Symptom.** A comparison with text in HAVING, or after a join with its own suffix, selected nothing without an error. A query with a date beyond chrono's range panicked, which was a regression.
- **Cause.** The check formatted each plan of the process, and matched regular expressions against the text.
- **Fix.** The check is deleted, which ends the panic. The missed comparisons are not fixed: they are cases of [the open bug](polars_uuid_filter_misses_rows.md), and its test has them.
- **Cost.** The comparisons that the check refused select nothing again, as with a0916a8.
- **Test.** `tests/analytics/regressions/test_polars_uuid_filter_misses_rows.py`
