# ClickHouse could not read a prefix with `%`

Taken from the project's known issues.

- **Symptom.** With the prefix `shop%41`, ClickHouse requested `shopA/...`, and the store denied it.
- **Cause.** It percent-decodes the locations in the catalog's reply. It takes the paths in metadata files relative to the location in those files.
- **Fix.** The reply to ClickHouse encodes `%`. The files, which all engines share, stay the same.
- **Cost.** One more copy of the table's metadata for each request.
- **Test.** `tests/analytics/regressions/test_clickhouse_prefix_with_percent_sign.py`
