# Engines keep their own dialects

**Problem.** Each difference between an engine and PostgreSQL counted as a wrong answer, and `waterline connect` grew settings, macros and
three Python patches to hide them. Fifteen stayed open. The remedies caused two more ([NULL settings](../bugs/clickhouse_null_settings_change_reports.md),
[cursors](../bugs/duckdb_cursor_loses_settings.md)), and hid three real faults from the tests, since a client without them misread our tables.

**Options.**

| Option | Result |
|---|---|
| Imitate further | Inverting each of ClickHouse's boolean settings corrected none of the open cases. Polars and Trino have no hook |
| Keep the harmless remedies | An answer then depends on whether a session, or a cursor, ran the output. A user cannot predict it from either manual |
| Print only what connects | Chosen |

**Rule.** Through the catalog an unmodified engine gives the answer that it gives on plain Parquet with the same values, or an error.
`tests/harness/parquet_control.py` checks it: PyArrow writes PostgreSQL's rows to a file, and a second instance of the engine reads that. The
packaged Trino has no connector for a lone file, so it writes its own control table. All fifteen equal their control. So do four that the patches had
hidden: Polars' 32-bit sum, and PyIceberg's NOT IN, constants and tabs.

**What stays.** DuckDB's credential refresh is off, because it can abort the process. PyIceberg's reader is patched for
[added columns](../bugs/pyiceberg_filter_on_added_column.md) and for `#` in a prefix; without that it gets errors.

**Wrong guess.** The control is not always the better reader. For a file whose only float is 0, PyIceberg's `IN (0, 2)` finds the row through the
catalog, as PostgreSQL does, and none in PyArrow's file. That test now compares the other operators only.

**Cost.** Reports that relied on the printed settings change; the changelog has the steps. About 200 lines of printed code are gone.
