# Polars misses a `uuid` that a filter gives as text (open)

Found by a model that tested the analytics fixes.

- **Cause.** Polars has no UUID type, and compares the 16 bytes with the string's 36, also in its own frames.
- **Attempts.** Showing the column as `string` fails with a SchemaError. After a conversion to text, a filter with `uuid.UUID(...).bytes`, which is right now, silently selects nothing, so the type stays.
- **Further attempts,** on Polars 2.2, its newest release. As Categorical the text matches, but bytes fail. As UInt128 or Object both fail. An extension type refuses the text, but also `is_in`, joins with Binary and `bin.encode`, and filters no longer reach the scan. The scan's Python hook gets no binary constant. A serialized plan cannot be rewritten: it holds SQL as text, and loses the store's endpoint.
- **An error instead.** The printed settings check each plan before it runs, and refuse the comparison with the column and the remedy. They follow a column through aliases and joins, but not through other expressions or into a Series. They know it by name, so they also refuse a UUID's text for a binary column of the same name.
- **Cost.** After a scan of a table with a `uuid`, Polars formats each plan of the process once more. A filter of a small frame showed no cost above the noise.
- **Test.** `tests/regressions/test_polars_uuid_filter_misses_rows.py`
