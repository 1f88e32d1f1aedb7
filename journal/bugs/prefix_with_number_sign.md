# PyIceberg and Polars could not read a prefix with `#`

Taken from the project's known issues.

- **Symptom.** With `object_store.prefix = "shop#1"` the store denied every read.
- **Cause.** PyIceberg parses a location as a URL, and drops the fragment.
- **Fix.** The printed settings take the key literally for Waterline's tables.
- **Cost.** Users must run `waterline connect` again.
- **Also found.** The four engines read prefixes with a space or `+`. ClickHouse alone decodes `%41`, and then fails: `clickhouse_prefix_with_percent_sign`, not attempted.
- **Test.** `tests/analytics/regressions/test_prefix_with_number_sign.py`
