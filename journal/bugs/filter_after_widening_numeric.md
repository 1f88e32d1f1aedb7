# Filters failed after a `numeric` was widened

Found by a model that tested analytics.

- **Symptom.** After `numeric(12,2)` became `numeric(20,2)`, Trino 434 reported corrupt statistics. PyIceberg failed on a literal beyond the old precision.
- **Cause.** Trino reads the statistics of an INT64 decimal as the table's 128-bit type. PyIceberg binds the literal to the file's type.
- **Fix.** The manifest records each file's decimal precision. Compaction rewrites a file once its column outgrows 18 digits, and the catalog waits for that for Trino before 436. PyIceberg's printed settings filter decimals after reading.
- **Cost.** A new field in manifest version 3. Such a widening rewrites the table in the background, and old Trino gets 400 if that takes over 10 s. Earlier files do not record a precision, so those with a column of over 18 digits are rewritten once (not measured).
- **Test.** `tests/analytics/regressions/test_filter_after_widening_numeric.py`
