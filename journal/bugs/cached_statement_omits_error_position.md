# cached_statement_omits_error_position

- **Found by:** The project's own list of known issues.
- **Symptom:** If a statement from the statement cache exceeded `lock_timeout` on a table lock, its error lacked the position of the table's name.
- **Cause:** The cache locked the tables itself, outside the parser's error context.
- **Fix:** The cache takes only the locks that are free. Otherwise the statement is analyzed again, and waits there.
- **Cost:** Such a wait empties the backend's statement cache.
- **Tests:** `tests/sessions/regressions/test_cached_statement_omits_error_position.py`.
