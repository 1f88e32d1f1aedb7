# query_server_date_skips_cast

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** With a user's cast from `text` to `date`, PostgreSQL fails `date(text)` with 42883, and the query server returns the built-in conversion. It refuses `::date`, as it should.
- **Cause:** The fix of [query_server_negation_skips_overload](query_server_negation_skips_overload.md) does not cover this case.
- **Fix:** `date(x)`, the only call that the binder treats as a cast, makes the same check as `::date`. So do LIMIT and OFFSET, which ignored a user's assignment cast to `bigint`.
- **Cost:** The statement is refused as unsupported, not with PostgreSQL's 42883.
- **Tests:** `tests/analytics/regressions/test_query_server_date_skips_cast.py`.
