# Polars misses a `uuid` that a filter gives as text (open)

Found by a model that tested the analytics fixes.

- **Cause.** Polars has no UUID type, and compares the 16 bytes with the string's 36, also in its own frames.
- **Attempts.** Showing the column as `string` fails with a SchemaError. After a conversion to text, a filter with `uuid.UUID(...).bytes`, which is right now, silently selects nothing, so the type stays.
- **Test.** `tests/regressions/test_polars_uuid_filter_misses_rows.py`
