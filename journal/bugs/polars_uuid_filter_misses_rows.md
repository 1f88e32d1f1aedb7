# Polars misses a `uuid` that a filter gives as text

Found by a model that tested the analytics fixes.

- **Cause.** Polars has no UUID type, and compares the 16 bytes with the string's 36, also in its own frames.
- **Attempts.** Showing the column as `string` fails with a SchemaError. After a conversion to text, a filter with `uuid.UUID(...).bytes`, which is right now, silently selects nothing, so the type stays.
- **Further attempts,** on Polars 2.2, its newest release. As Categorical the text matches, but bytes fail. As UInt128 or Object both fail. An extension type refuses the text, but also `is_in`, joins with Binary and `bin.encode`, and filters no longer reach the scan. The scan's Python hook gets no binary constant. A serialized plan cannot be rewritten: it holds SQL as text, and loses the store's endpoint.
- **An error instead,** tried and deleted. The printed settings wrapped Polars' private execution methods, and searched the text of each plan for the comparison. That text has neither types nor the origin of a column. So the check [missed](polars_uuid_check_misses_having.md) HAVING, join suffixes, expressions and Series, and refused a binary column of the same name. Formatting a plan also panicked for a query that runs.
- **Test.** `tests/analytics/regressions/test_polars_uuid_filter_misses_rows.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two.
