# A DuckDB cursor lost the printed settings

Found by a model that tested the fixes of analytics and verify.

- **Symptom.** `connection.cursor()` kept the attachment, but had the machine's time zone and no escape character in LIKE. It also had the credential refresh on.
- **Cause.** A cursor is another connection. Temporary macros and those two settings belong to one connection.
- **Fix.** The settings are global. The macros are in `memory.main`, a cursor's default schema, and the temporary ones call them.
- **Remained.** `USE` in a cursor removes `memory.main` from its search path, which leaves only its own temporary schema, the Iceberg catalog and the system catalog. DuckDB 2.0.0 refuses a macro in the system catalog, and a global `search_path`. It has no setting for the escape character.
- **Cost.** The settings apply to every connection of the instance. Speed was not measured.
- **Test.** `tests/analytics/regressions/test_duckdb_cursor_loses_settings.py`

**Resolution.** The printed settings were the cause, and [are gone](../decisions/engine-dialects.md). The test compares the result with plain Parquet.
