# query_server_date_skips_cast

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** With a user's cast from `text` to `date`, PostgreSQL fails `date(text)` with 42883, and the query server returns the built-in conversion. It refuses `::date`, as it should.
- **Cause:** The fix of [query_server_negation_skips_overload](query_server_negation_skips_overload.md) does not cover this case.
- **Fix:** None was tried.
- **Tests:** `tests/analytics/regressions/test_query_server_date_skips_cast.py`, expected to fail.
