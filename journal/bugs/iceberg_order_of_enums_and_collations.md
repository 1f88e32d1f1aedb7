# Iceberg engines order enums and collated text by bytes

Taken from the project's own docs.

- **Cause.** An Iceberg schema has neither enums nor collations, and an engine orders a string by its value alone.
- **Attempts.** DuckDB orders its own enum and `COLLATE en` column correctly, and by bytes once it has copied that table to Parquet itself. `SET default_collation = 'en'` corrects the text but not the enum, and it applies to every column, also to those that PostgreSQL orders by bytes.
- **Rejected.** Storing a sort key or an ordinal instead of the text would change a plain SELECT and every equality.
- **Second attempt.** A temporary DuckDB view with a cast to an enum and `COLLATE` orders both correctly. But printed settings would have to list every table and label, and after a new label even `SELECT *` fails with a stored copy of them.
- **Test.** `tests/analytics/regressions/test_iceberg_order_of_enums_and_collations.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two.
