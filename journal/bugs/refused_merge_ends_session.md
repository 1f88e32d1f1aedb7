# refused_merge_ends_session

- **Found by:** A model that tested the fixes of refused statements.
- **Symptom:** After an overload had failed a MERGE with DO NOTHING, the session's next statement got FATAL 40001. So it did after a user's function named like `order_to_xml`, a `U&` name, or a column named `reset` in a CASE expression.
- **Cause:** The check took every word after THEN or ELSE for a command, matched the XML functions by a substring, and did not decode Unicode escapes.
- **Fix:** A word in a CASE expression starts no command, DO NOTHING is harmless, the XML functions match by their names, and `U&` tokens are decoded. EXECUTE counts only where the grammar lets it run something, and that of a prepared statement counts as that statement. A local `set_config` is also recognized with a cast, and in a stored expression.
- **Checked:** 48,160 statements from PostgreSQL's regression tests and from `tests/` were refused on a cluster, without those that plainly assign a parameter. 226 ended their session: texts that do not scan, real assignments, dynamic SQL with unquoted parts, UESCAPE, `ts_stat`, `ts_rewrite`, and a variable named `execute`. The form of `ts_rewrite` without a query has been exempt since.
- **Regression:** Yes, of the fix of [`escape_sequence_hides_refused_set`](escape_sequence_hides_refused_set.md). No release had it.
- **Tests:** `tests/sessions/regressions/test_refused_merge_ends_session.py`, and `test_skipped_execute_hides_refused_set.py` for EXECUTE.
