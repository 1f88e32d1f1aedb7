# DuckDB's settings failed in a database file

Found by a model that tested the follow-up fixes of engines' settings and verify.

**Symptom.** The output of `waterline connect duckdb` failed if DuckDB had opened a file.

**Cause.** It uses the database `memory`, which such a DuckDB lacks.

**Fix.** It attaches that database if necessary. A cursor there starts in the file's schema, and so lacks the LIKE macros: see `duckdb_cursor_loses_settings`.

**Cost.** None.

**Test.** `tests/analytics/regressions/test_duckdb_file_database_rejects_settings.py`, which fails on a0916a8.
